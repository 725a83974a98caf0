package promise

import (
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// mountPatience is how long a mount's calls wait for the cluster.
const mountPatience = 5 * time.Minute

// programPromises are those of the programs that have run beside the load.
func programPromises(h *history.History) (judged []promise) {
	if len(h.MountWrites) > 0 {
		judged = append(judged, promise{"mounts", mounts})
	}
	if len(h.RestoredFiles) > 0 {
		judged = append(judged, promise{"backup", backup})
	}
	return judged
}

// mounts: appends through several mounts lose, repeat and tear nothing, a file that is opened after
// another mount has closed it is current, and a fault costs only a pause.
func mounts(r *record, v *Verdict) {
	for _, s := range r.MountWrites {
		v.require(s.Stored() || s.Return-s.Call >= mountPatience, "a write has failed", s)
	}
	for _, read := range r.MountReads {
		v.require(read.Status != 0 || read.Return-read.Call >= mountPatience, "a read has failed", read)
	}
	r.requireCurrent(v, r.MountWrites, r.MountReads)
}

// backup: a point has all lines that were acknowledged before its round began, and none from after its end.
func backup(r *record, v *Verdict) { r.requireCurrent(v, r.Shipments, r.RestoredFiles) }

// requireCurrent counts the shares of acknowledged shipments that were read after a fault.
func (r *record) requireCurrent(v *Verdict, shipments []history.Shipment, reads []history.ShippedFile) {
	r.requireKept(v, shipments, reads)
	eachShare(shipments, reads, func(read history.ShippedFile, s history.Shipment, runs []history.Run) {
		v.require(len(runs) <= mostCopies(s), "lines are there twice", s, read)
		v.require(len(runs) == 0 || s.Call <= read.Return, "lines are there before they were sent", s, read)
	})
}
