package promise

import (
	"slices"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// chunksOutlive: no chunk expires before its file, and a permanent file has
// permanent chunks. It counts the layouts of files that ever had an expiry.
func chunksOutlive(r *record, v *Verdict) {
	for _, f := range r.files {
		mortal := slices.ContainsFunc(f.writes, func(op *history.Op) bool { return op.Answer.Version.Expires != 0 })
		for _, op := range f.ops {
			if op.Kind == history.Layout {
				chunks, entry := op.Answer.ChunksExpire, op.Answer.Version.Expires
				v.count(mortal)
				v.require(chunks == 0 || entry != 0 && entry <= chunks, "a chunk expires before its file", op)
			}
		}
	}
	for _, audit := range r.Audits {
		v.require(audit.ShortLived == 0, "fsck found chunks that expire before their file", audit)
	}
}

const (
	justInTime = time.Second
	longAfter  = time.Minute
)

// madePermanent: a file whose expiry was lifted is whole long after. It counts
// those that were saved within their last second, and read a minute later.
func madePermanent(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		if len(f.writes) < 2 {
			continue
		}
		rescue, expires := f.writes[len(f.writes)-1], f.writes[len(f.writes)-2].Answer.Version.Expires
		family := r.families[rescue.Family]
		if rescue.Kind != history.SetExpiry || rescue.Expiry != (history.Expiry{}) || expires == 0 || unbinds(family) {
			continue
		}
		for _, op := range slices.Backward(family) {
			if op.Kind == history.Get && op.Name == rescue.Name && op.Call > rescue.Return {
				v.count(expires-rescue.Call < justInTime && op.Call-expires > longAfter)
				v.require(readWhole(op) && op.ReadExactly(f.replay()[len(f.writes)]), "a file made permanent is not whole", rescue, op)
				break
			}
		}
	}
}

// unbinds reports whether a name of the family may have been taken from its file.
func unbinds(family []*history.Op) bool {
	return slices.ContainsFunc(family, func(op *history.Op) bool {
		return op.Kind == history.Delete || op.Kind == history.Rename
	})
}
