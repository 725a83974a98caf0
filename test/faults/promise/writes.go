package promise

import (
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// appends: each append lands in one piece at the end, under a version of its
// own. It counts the appends that overlapped in time with the write before.
func appends(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		contents := f.replay()
		for i, op := range f.writes {
			if op.Kind != history.Append {
				continue
			}
			atEnd := op.Answer.Offset == contents[i].Size() && op.Answer.Version.Size == contents[i+1].Size()
			v.require(atEnd, "an append did not land where the acknowledged writes end", f.writes[max(0, i-1)], op)
			if i > 0 {
				before := f.writes[i-1]
				v.count(op.Call < before.Return)
				v.require(version(before) < version(op), "two writes share a version", before, op)
			}
		}
	}
}

const keyLifetime = 10 * time.Minute

// atMostOnce: a repeat under an idempotency key gets the first success's
// answer, or 409 if its body differs. It counts the deliberate repeats, and the
// writes that were saved after an attempt in doubt; for those, a second effect
// shows in appends and linearizable.
func atMostOnce(r *record, v *Verdict) {
	acknowledged := map[uint64]*history.Op{}
	for _, op := range r.Ops {
		if op.Acknowledged() {
			acknowledged[op.ID] = op
			v.count(op.Doubts > 0)
		}
		first := acknowledged[op.Repeats]
		if first == nil || op.Answer.Status == 0 || op.Return-first.Call > keyLifetime {
			continue
		}
		v.count(true)
		if op.OtherBody {
			v.require(op.Answer.Code == "idempotency_conflict", "a key was accepted with another body", first, op)
			continue
		}
		got, want := op.Answer, first.Answer
		same := got.Status == want.Status && got.Version == want.Version && got.Offset == want.Offset
		v.require(same, "a repeat got another answer", first, op)
	}
}

// conditions: a write with a condition succeeds only on a version that meets
// it. It counts those successes; that each 412 was due is left to linearizable.
func conditions(r *record, v *Verdict) {
	for _, f := range r.files {
		var before history.Version
		for i, op := range f.writes {
			if f.known || i > 0 && version(op) == before.Number+1 { // No write that the history lacks fits in between.
				v.count(op.Condition != history.Condition{})
				v.require(meets(before, op.Condition), "a write went through against its condition", before, op)
			}
			before = op.Answer.Version
		}
	}
}

func meets(file history.Version, c history.Condition) bool {
	return (!c.Absent || file.FileID == "") &&
		(c.ETag == "" || c.ETag == file.ETag || c.ETag == "*" && file.FileID != "") &&
		(c.Size == 0 || c.Size == file.Size) &&
		(c.FileID == "" || c.FileID == file.FileID)
}
