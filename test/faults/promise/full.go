package promise

import (
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

// fullCluster: without room writes get 507, while reads and deletes go on; with room none does.
// That nothing is lost or half written is left to the other checkers. It counts the writes that got 507.
func fullCluster(r *record, v *Verdict) {
	full := slices.DeleteFunc(slices.Clone(r.Faults), func(f history.Fault) bool { return !f.Full })
	for _, op := range r.Ops {
		if op.NoSpace != 0 {
			v.count(true)
			due := slices.ContainsFunc(full, func(f history.Fault) bool { return f.Start < op.NoSpace && op.NoSpace < f.End+recovery })
			v.require(due, "a write got 507 although there was room", op)
			v.require(op.Kind.WritesContent() || op.Kind == history.Repack, "a request that needs no room got 507", op)
		}
	}
	for _, fault := range full {
		half := fault.Start + (fault.End-fault.Start)/2
		served := func(like func(*history.Op) bool) bool {
			return slices.ContainsFunc(r.Ops, func(op *history.Op) bool { return half < op.Call && op.End < fault.End && like(op) })
		}
		v.require(served(readWhole), "a full cluster served no read", fault)
		v.require(served(func(op *history.Op) bool { return op.Kind == history.Delete && op.Acknowledged() }), "a full cluster deleted nothing", fault)
	}
}
