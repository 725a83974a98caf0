package catalog

import (
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// While a node is missing and the others' clocks part, a leader knows only that the time lies between two
// bounds. The log's time is the earlier one, so nothing is destroyed too soon. A file that is written
// then remembers the doubt about its dates, and is kept for that much longer. Between the earliest moment at
// which a file may have expired and the latest, it is neither served nor said to be gone.

// Stamp is what a leader has said about the time of a log entry.
type Stamp struct {
	// UnixNanos may lie before the log's time. It is zero if the leader could not tell.
	UnixNanos int64
	// Doubt is how much later it may have been.
	Doubt time.Duration
	// SetBack is set if the clocks may have been set back since the last stamp.
	SetBack bool
}

// SetStamp goes before Apply.
func (s *Shard) SetStamp(stamp Stamp) { s.stamp = stamp }

// doubt is how far the true time may be ahead of the log's.
func (c *core) doubt() int64 { return max(c.stamp.UnixNanos+int64(c.stamp.Doubt)-c.summary.Now, 0) }

// latestTime dates what must be kept for a while.
func (c *core) latestTime() int64 { return c.summary.Now + c.doubt() }

// mayHaveExpired is for a file that has not expired by the log's time. It may be nil.
func (c *core) mayHaveExpired(e *entry.Entry) bool {
	return e != nil && e.MayExpireAt() <= c.latestTime()
}

// restsOnDoubt reports whether the outcome of a change depends on which clock is right.
func (s *Shard) restsOnDoubt(c *Change, e *entry.Entry) bool {
	replaces := c.Conditions == nil && (c.Verb == Verb_VERB_DELETE || c.Verb == Verb_VERB_PUT && len(e.GetLinks()) == 1)
	if s.mayHaveExpired(e) && !replaces {
		return true
	}
	// Nor is a file given an expiry that may have passed already.
	switch now := s.summary.Now; {
	case c.Verb == Verb_VERB_SET_EXPIRY:
		return s.rules.expiryOf(c, c.Target.Name).Deadline(e.CreatedAt, e.ModifiedAt) <= s.latestTime() && s.doubt() > 0
	case c.Verb == Verb_VERB_PUT || e == nil:
		return s.doubt() > 0 && s.rules.expiryOf(c, c.Target.Name).Deadline(now, now) <= s.latestTime()
	default:
		return false
	}
}
