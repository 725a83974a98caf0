package catalog

import "fernhill.example/quarry/internal/base/entry"

// A file's horizon is a time at or after its expiry, and all holds on its slabs last at least until then.
// So the commit that moves the horizon must visit each extent to raise its hold, and a long file
// has too many extents for that. But a hold that lasts too long does no harm, because it is released
// when its last byte dies, and not when its time is up. So just before a file gets as many extents as
// a log entry's budget, its holds are made permanent. From then on its horizon moves without any work.

// heldUntil is how long the holds on a file's chunks must last.
func heldUntil(e *entry.Entry) int64 {
	if e.PermanentHolds {
		return entry.Never
	}
	return e.Horizon
}

// moveHorizon puts the horizon at or after the expiry again. Where that visits more than a few extents, it
// goes twice as far as it must, so that an expiry which is put off again and again seldom repeats the work.
func (l *layoutEditor) moveHorizon(e *entry.Entry) {
	expiry, before := e.ExpiresAt(), heldUntil(e)
	if l.hasMany(e) {
		expiry = entry.Doubled(expiry, l.summary.Now)
	}
	e.Horizon = e.DecidingExpiry().NextHorizon(expiry, l.Granularity)
	l.raiseHolds(e, before)
}

// prepareToGrow makes a file's holds permanent before some more extents make it long.
func (l *layoutEditor) prepareToGrow(e *entry.Entry, added int) {
	if before := heldUntil(e); l.growsLong(e, added) {
		e.PermanentHolds = true
		l.raiseHolds(e, before)
	}
}

func (l *layoutEditor) growsLong(e *entry.Entry, added int) bool {
	return e.Extents+int64(added) >= int64(l.Limits.Budget)
}

func (l *layoutEditor) hasMany(e *entry.Entry) bool {
	return e.Extents > int64(l.Limits.FreeExtents) || e.EditPending()
}

// raiseHolds makes a file's holds last as long as they now must, if that is longer than before.
func (l *layoutEditor) raiseHolds(e *entry.Entry, before int64) {
	until := heldUntil(e)
	if until <= before {
		return
	}
	raise := func(x *entry.Extent) bool {
		l.holds.extend(x.Chunk.Slab, until)
		l.charge(1)
		return true
	}
	l.pages.scanExtents(e, 0, entry.MaxSize, raise)
	if e.EditPending() {
		l.pages.scanExtents(editSource(e), 0, entry.MaxSize, raise)
	}
}

// raisesMany reports whether a new expiry, or some more extents, would raise the holds of more than a few.
func (l *layoutEditor) raisesMany(e *entry.Entry, expiry int64, added int) bool {
	return heldUntil(e) != entry.Never && l.hasMany(e) && (expiry > e.Horizon || l.growsLong(e, added))
}

// raisesManyFor is raisesMany for a change. Its answer is the same for all appends of a batch to
// one file, even for an empty one, so that none overtakes another that was turned away.
func (s *Shard) raisesManyFor(e *entry.Entry, c *Change) bool {
	switch {
	case e == nil:
		return false
	case c.Verb == Verb_VERB_SET_EXPIRY:
		expiry := s.rules.expiryOf(c, c.Target.Name).Deadline(e.CreatedAt+e.CreatedDoubt, e.ModifiedAt+e.ModifiedDoubt)
		return expiry > e.Horizon && s.layouts.raisesMany(e, expiry, 0)
	case c.editsLayout():
		return s.layouts.raisesMany(e, e.ExpiresIfWrittenAt(s.latestTime()), max(len(c.Chunks), 1))
	}
	return false
}
