package promise

import (
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

// follow: a follower gets its version's bytes and then the appends, in order,
// and is sent away only for a true reason. It counts the followers that got
// bytes which were appended after they began.
func follow(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		for _, op := range f.ops {
			if op.Kind != history.Follow {
				continue
			}
			contents := f.replay()
			reach := f.writesUpTo(op)
			for reach < len(f.writes) && !endsFollow(f.writes[reach], contents[reach].Size()) {
				reach++
			}
			v.count(op.Offset+op.Answer.Body.Bytes > max(op.Offset, op.Answer.Version.Size))
			v.require(op.Received(contents[reach]), "a follower got bytes that are not the file's", op)
			v.require(r.explainsEnd(f, op), "a follow ended without a true reason", op)
		}
	}
}

// endsFollow reports whether a write touches bytes that a follower may have had.
func endsFollow(write *history.Op, size int64) bool {
	return write.Kind == history.Put || write.Kind != history.Append && write.Kind.WritesContent() && write.Offset < size
}

func (r *record) explainsEnd(f *file, op *history.Op) bool {
	switch op.Answer.Body.FollowEnd {
	case "changed":
		return slices.ContainsFunc(f.writes[f.writesUpTo(op):], func(write *history.Op) bool {
			return write.Kind.WritesContent() && write.Kind != history.Append && write.Call < op.End
		})
	case "deleted":
		return unbinds(r.families[op.Family])
	case "expired":
		return slices.ContainsFunc(f.writes, func(write *history.Op) bool {
			return write.Answer.Version.Expires != 0 && write.Answer.Version.Expires < op.End+history.ClockError
		})
	case "shutdown":
		return true
	default:
		return op.Answer.Body.Broken
	}
}
