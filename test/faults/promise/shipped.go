package promise

import (
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// retryWindow is how long the documents promise to recognize a retry.
const retryWindow = 10 * time.Minute

// eachShare visits, for each read of a shipped file and each shipment to that file, the runs of that shipment that the read showed.
func eachShare(shipments []history.Shipment, reads []history.ShippedFile, visit func(read history.ShippedFile, s history.Shipment, runs []history.Run)) {
	byFile := map[string][]history.Shipment{}
	for _, s := range shipments {
		for _, file := range s.Files {
			byFile[file] = append(byFile[file], s)
		}
	}
	for _, read := range reads {
		byShipment := map[uint64][]history.Run{}
		for _, run := range read.Runs {
			byShipment[run.Shipment] = append(byShipment[run.Shipment], run)
		}
		for _, s := range byFile[read.File] {
			if read.Status != 0 {
				visit(read, s, byShipment[s.ID])
			}
		}
	}
}

// linesKept: each later read has all lines of an acknowledged shipment, and a malformed record costs only itself. What any
// shipment stores in a file is whole lines, in order. It counts the shares of acknowledged shipments that were read after a fault.
func linesKept(r *record, v *Verdict) {
	for _, s := range r.Shipments {
		v.require(s.Status == 0 || s.Stored() && s.Rejected == 1, "a shipment was refused, or its malformed record was not reported", s)
	}
	lastReads := map[string]history.ShippedFile{}
	for _, read := range r.ShippedFiles {
		lastReads[read.File] = read
	}
	for _, read := range lastReads {
		v.require(read.Status == http.StatusOK || read.Status == http.StatusNotFound, "a shipped file could not be read in the end", read)
	}
	r.requireKept(v, r.Shipments, r.ShippedFiles)
}

func (r *record) requireKept(v *Verdict, shipments []history.Shipment, reads []history.ShippedFile) {
	for _, read := range reads {
		v.require(read.Torn == "", "a line is torn, or in the wrong file", read)
	}
	eachShare(shipments, reads, func(read history.ShippedFile, s history.Shipment, runs []history.Run) {
		if s.Stored() && s.Return < read.Call {
			v.count(r.faultBetween(s.Return, read.Call))
			v.require(len(runs) > 0, "acknowledged lines are missing", s, read)
		}
		for _, run := range runs {
			v.require(run.First == 0 && run.Lines == s.Lines, "a shipment's lines are incomplete, or out of order", s, read)
		}
	})
}

// linesOnce: no line is stored twice, unless its request was repeated and could not be recognized.
// It counts the shares of recognizable shipments that were acknowledged after an attempt in doubt.
func linesOnce(r *record, v *Verdict) {
	eachShare(r.Shipments, r.ShippedFiles, func(read history.ShippedFile, s history.Shipment, runs []history.Run) {
		v.count(s.Stored() && mostCopies(s) < s.Attempts)
		v.require(len(runs) <= mostCopies(s), "lines were stored twice", s, read)
	})
}

func mostCopies(s history.Shipment) int {
	if s.Once && s.Return-s.Call < retryWindow {
		return 1
	}
	return s.Attempts
}
