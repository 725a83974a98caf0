package promise

import (
	"slices"
	"strings"

	"fernhill.example/quarry/test/faults/history"
)

// removedStores: a store is removed only once it holds nothing. It counts the
// layouts that were asked for after a removal.
func removedStores(r *record, v *Verdict) {
	var removed []string
	audits := r.Audits
	for _, op := range r.Ops {
		for ; len(audits) > 0 && audits[0].At < op.Call; audits = audits[1:] {
			for _, name := range audits[0].Removed {
				if strings.HasPrefix(name, "store") && !slices.Contains(removed, name) {
					removed = append(removed, name)
				}
			}
		}
		v.count(len(removed) > 0 && len(op.Answer.Storage.Places) > 0)
		for _, place := range op.Answer.Storage.Places {
			for _, store := range place.Stores {
				v.require(!slices.Contains(removed, store), "a file has bytes on a store that was removed", store, op)
			}
		}
	}
}

// keepsServing: the loss of a rack, or of two meta nodes of five, stops nothing.
// It judges no speed: a write of the fault's first quarter must not wait for the
// fault's end, and after that quarter no quick read breaks. It counts those writes.
func keepsServing(r *record, v *Verdict) {
	for _, fault := range r.Faults {
		if !fault.Bearable {
			continue
		}
		settled, served := fault.Start+(fault.End-fault.Start)/4, false
		for _, op := range r.Ops {
			switch {
			case op.Call < fault.Start || op.Call > fault.End:
			case op.Call < settled && op.Kind.Writes():
				v.count(true)
				v.require(op.End < fault.End, "a write waited for the end of a bearable fault", fault, op)
			case op.Call > settled && op.Kind == history.Get && op.Linger == 0 && op.Succeeded():
				served = served || op.End < fault.End
				v.require(!op.Answer.Body.Broken, "a read broke in a bearable fault", fault, op)
			}
		}
		v.require(served, "no read was served in a bearable fault", fault)
	}
}
