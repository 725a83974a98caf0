package promise

import (
	"slices"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

const (
	// HealingLimit is how long after the last fault the cluster may take to
	// be whole again and rid of its orphans.
	HealingLimit = 10 * time.Minute

	// Unattended is how long a lost store is left in the cluster after it was made up for.
	Unattended = 10 * time.Second

	// recovery is how long after its end a fault can still explain a broken read.
	recovery = time.Minute
)

// noOrphans: orphans are gone ten minutes after healing. It counts the looks
// that found some, since a run that made none proves nothing.
func noOrphans(r *record, v *Verdict) {
	for _, audit := range r.Audits {
		v.count(audit.Orphans > 0)
	}
	requireInTime(r, v, history.Audit.Swept, "orphans or pins were left ten minutes after healing")
}

// heals: with no operator, the cluster gets its full redundancy back and takes
// writes again. It counts the faults.
func heals(r *record, v *Verdict) {
	requireInTime(r, v, history.Audit.Whole, "the cluster was not whole in time after healing")
	for _, fault := range r.Faults {
		v.count(true)
		resumed := slices.ContainsFunc(r.Ops, func(op *history.Op) bool { return op.Acknowledged() && op.Call > fault.End })
		v.require(resumed, "no write succeeded after a fault", fault)
	}
}

// requireInTime judges the last audit: the workload stops looking once all is well.
func requireInTime(r *record, v *Verdict, well func(history.Audit) bool, complaint string) {
	if len(r.Audits) == 0 {
		v.require(false, "the cluster never answered an fsck")
		return
	}
	last, healed := r.Audits[len(r.Audits)-1], r.Healed()
	v.require(well(last) && healed < last.At && last.At <= healed+HealingLimit, complaint, last)
}

// rebuilt: with no operator, what a dead store held is made anew on others, fragments of stripes too.
// It counts the layouts, between that and the store's removal, of files that had a fragment on it.
func rebuilt(r *record, v *Verdict) {
	for _, fault := range r.Faults {
		if fault.Lost == "" {
			continue
		}
		v.require(fault.End-fault.Start <= HealingLimit, "a lost store was not made up for in ten minutes", fault)
		for _, f := range r.files {
			hadFragment := false
			for _, op := range f.ops {
				for _, place := range op.Answer.Storage.Places {
					named := slices.Contains(place.Stores, fault.Lost)
					hadFragment = hadFragment || named && place.Redundancy != history.Copies
					v.require(!named || op.Call < fault.End, "fsck missed bytes that are still on a lost store", fault, op)
				}
				v.count(hadFragment && op.Answer.Storage.Striped() && fault.End < op.Call && op.Return < fault.End+Unattended)
			}
		}
	}
}
