package promise

import (
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

// upgradePromises are put to the test by a run that crosses the gate of the trash, with no fault longer than a restart.
var upgradePromises = []promise{{"trash", trash}, {"all answered", allAnswered}}

// CheckUpgrade judges the history of such a run.
func CheckUpgrade(h *history.History) Report {
	finish := slices.IndexFunc(h.Faults, func(f history.Fault) bool { return f.Kind == "finish" })
	for _, op := range h.Ops {
		op.BeforeFinish = finish < 0 || op.Call < h.Faults[finish].End
	}
	return check(h, slices.Concat(promises, upgradePromises))
}

// trash: what is deleted or replaced is in the trash, once, from the answer on. It comes back with
// the same bytes, and is then no longer there. It counts the files that lay there during a fault.
func trash(r *record, v *Verdict) {
	failed := func(status int) bool { return status/100 != 2 }
	for _, round := range r.TrashRounds {
		v.count(slices.ContainsFunc(r.Faults, func(f history.Fault) bool { return round.Lost < f.Start && f.End < round.LeftTrashAt }))
		v.require(!slices.ContainsFunc(round.Statuses, failed) && !failed(round.Taken), "a request that must succeed did not", round)
		v.require(slices.Equal(round.Listed, []int{len(round.Content)}), "a lost file was not in the trash exactly once", round)
		v.require(round.Purged || round.Restored == round.Content, "a restored file has other bytes", round)
		v.require(len(round.Left) == 0, "a file stayed in the trash", round)
	}
}

// allAnswered: a restart costs a write some retries, and no more. It counts the writes that needed one.
func allAnswered(r *record, v *Verdict) {
	for _, op := range r.Ops {
		if op.Kind.Writes() {
			v.count(op.Doubts > 0)
			v.require(op.Answer.Status != 0, "a write never got a definite answer", op)
		}
	}
}
