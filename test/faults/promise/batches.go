package promise

import "fernhill.example/quarry/test/faults/history"

// batchOrder: the appends of a batch to one name land in the order sent. It
// counts those that followed another. All else that holds of an append is
// checked of these as of any.
func batchOrder(r *record, v *Verdict) {
	type lane struct {
		batch      uint64
		name, file string
	}
	landed := map[lane][]*history.Op{}
	for _, op := range r.Ops {
		if op.Batch == 0 || op.Doubts > 0 || !op.Acknowledged() {
			continue
		}
		at := lane{op.Batch, op.Name, op.Answer.Version.FileID}
		v.count(len(landed[at]) > 0)
		for _, other := range landed[at] {
			v.require((other.Position < op.Position) == (other.Answer.Offset < op.Answer.Offset), "an append overtook another of its batch", other, op)
		}
		landed[at] = append(landed[at], op)
	}
}
