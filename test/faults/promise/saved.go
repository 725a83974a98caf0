package promise

import (
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

// saved: every later answer shows an acknowledged write or something newer,
// and in the end every name can be read. It counts the writes whose file was
// read whole after a later fault.
func saved(r *record, v *Verdict) {
	for _, f := range r.files {
		var lastRead history.Time
		for _, op := range f.ops {
			if readWhole(op) {
				lastRead = op.Call
			}
			for _, newer := range f.writes[f.writesUpTo(op):] {
				if newer.Return < op.Call {
					v.require(false, "an answer went back behind an acknowledged write", newer, op)
					break
				}
			}
		}
		for _, write := range f.writes {
			v.count(r.faultBetween(write.Return, lastRead))
		}
	}
	for _, ops := range r.families {
		for _, name := range history.Names {
			requireReadBack(v, ops, string(name), r.Healed())
		}
	}
}

func requireReadBack(v *Verdict, ops []*history.Op, name string, healed history.Time) {
	for _, op := range slices.Backward(ops) {
		if op.Kind == history.Get && op.Name == name {
			answered := op.Answer.Status != 0 && !op.Answer.Body.Broken
			v.require(answered && op.Call > healed, "a name could not be read after healing", op)
			return
		}
	}
	v.require(false, "a name was never read back", ops[0].Family, name)
}
