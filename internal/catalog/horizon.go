package catalog

import (
	"time"

	"fernhill.example/quarry/internal/entry"
)

// When the commit that moves a file's horizon ends, all its holds last that long. A hold
// may always be too long, so those of a long file are raised beforehand: the change takes
// one bounded step, is turned away, and comes again until nothing is left to raise.

// hurriedWithin is how near its expiry a file has its holds raised in one commit, however
// long that takes. It might expire between the steps.
const hurriedWithin = 30 * time.Second

// moveHorizon puts the horizon behind the expiry again.
func (s *Shard) moveHorizon(e *entry.Entry) {
	expiry := e.ExpiresAt()
	e.Horizon = e.Expiry.NextHorizon(expiry, s.Granularity)
	if covers(e.Raise, expiry) {
		e.Horizon = min(e.Horizon, e.Raise.Until)
	} else {
		s.raiseHolds(e, &entry.Raise{Until: e.Horizon}, e.Extents)
	}
	e.Raise = nil
}

// covers reports whether a raise is complete, and enough for an expiry.
func covers(raise *entry.Raise, expiry int64) bool {
	return raise.GetReached() == entry.MaxSize && raise.Until >= expiry
}

// raiseHolds takes a raise up to limit extents further.
func (s *Shard) raiseHolds(e *entry.Entry, raise *entry.Raise, limit int64) {
	from := raise.Reached
	raise.Reached = entry.MaxSize
	s.scanExtents(e, from, e.Size, func(x *entry.Extent) bool {
		if limit--; limit < 0 {
			raise.Reached = x.Offset
			return false
		}
		s.extendHold(x.Chunk.Slab, raise.Until)
		return true
	})
}

// raiseAhead reports whether a change must come again. All changes in one log entry
// share one step and get one answer, so that none of a batch's appends overtakes another.
func (s *Shard) raiseAhead(e *entry.Entry, c *Change) bool {
	if e.GetExtents() <= MaxPage || e.ExpiresAt()-s.summary.Now < int64(hurriedWithin) {
		return false
	}
	settings, expiry := s.expiryAfter(e, c)
	switch {
	case expiry <= e.Horizon:
		return false
	case e.Raise.GetSteppedAt() == s.index:
		return true
	case covers(e.Raise, expiry):
		return false
	case e.Raise.GetUntil() < expiry:
		e.Raise = &entry.Raise{Until: settings.NextHorizon(expiry, s.Granularity)}
	}
	e.Raise.SteppedAt = s.index
	s.raiseHolds(e, e.Raise, MaxPage)
	s.entries.put(e.Id, e)
	return true
}

// expiryAfter returns the settings and the expiry that a change gives the file's present extents.
func (s *Shard) expiryAfter(e *entry.Entry, c *Change) (*entry.Expiry, int64) {
	switch {
	case c.Verb == Verb_VERB_SET_EXPIRY:
		settings := s.expiryOf(c, c.Target.Name)
		return settings, settings.Deadline(e.CreatedAt, e.ModifiedAt)
	case c.Verb == Verb_VERB_APPEND, c.Verb == Verb_VERB_OVERWRITE, c.Verb == Verb_VERB_PUT_PART, c.Verb == Verb_VERB_TRUNCATE && c.Offset > 0:
		return e.Expiry, e.Expiry.Deadline(e.CreatedAt, s.summary.Now)
	}
	return e.Expiry, e.ExpiresAt()
}
