package catalog

import (
	"cmp"
	"time"
)

// A gateway dates a request by counting on from the last time that it has heard of the shard. If the shard's
// clocks have been set back since, that makes the request look later than writes which came after it. So such
// a date never lets a request pass a write (late.go). It may refuse one, unless the gateway has heard no time since
// the last setback. The shard remembers when that was. A restart of the whole shard counts as a setback too.
//
// The log's time cannot fall, and must let the clocks catch up. Until they have, it crawls, so
// that writes still have an order and an age.

const (
	// Slowdown is how much slower than the clocks the log's time runs while it is ahead of them.
	Slowdown = 10_000
	// setBackAfter is how far a stamp must fall for that to mean a fault. A new leader's clock may be a little behind.
	setBackAfter = int64(time.Second / 2)
)

// followClocks moves the log's time on for the entry's stamp, if the clocks are or have been behind.
func (c *core) followClocks() {
	s, stamp := c.summary, c.stamp.UnixNanos
	crawling, last := s.SetBack.GetUntil() == s.Now, s.Now
	if crawling {
		last = s.SetBack.GetStamp()
	}
	switch {
	case stamp == 0 || s.Now == 0:
	case c.stamp.SetBack || stamp < last-setBackAfter:
		s.Now = max(s.Now+1, stamp)
		s.SetBack = &SetBack{From: s.Now, Until: s.Now, Stamp: stamp}
	case crawling && stamp < s.Now:
		s.Now += max((stamp-last)/Slowdown, 1)
		s.SetBack.Until, s.SetBack.Stamp = s.Now, max(stamp, last)
	case stamp < s.Now:
		s.Now++ // A write must not seem to have been made by a time that was heard before it.
	}
}

// crawls reports whether the log's time is ahead of the clocks.
func (s *Summary) crawls() bool { return s.SetBack.GetUntil() == s.Now && s.SetBack.GetStamp() < s.Now }

// since returns how long ago the log's time was at a moment, at least.
func (s *Summary) since(moment int64) int64 {
	crawled := max(s.SetBack.GetUntil()-max(moment, s.SetBack.GetFrom()), 0)
	return s.Now - moment + crawled*(Slowdown-1)
}

// lostSince returns how much the log's time has lost by crawling since a gateway heard it. One that has heard nothing says 1.
func (s *Summary) lostSince(heardAt int64) int64 {
	if heardAt <= 1 {
		return 0
	}
	return s.since(heardAt) - (s.Now - heardAt)
}

// awaited is a command that is superseded by later writes.
type awaited interface {
	GetAwaitedAt() int64
	GetHeardAt() int64
	GetTiming() *Timing
}

// misdated reports whether the clocks have been set back since a command's gateway last heard the time.
func (c *core) misdated(command awaited) bool {
	return command.GetHeardAt() != 0 && command.GetHeardAt() <= c.summary.SetBack.GetUntil()
}

// awaitedAt is the time of the latest write by another process that a command may undo.
func awaitedAt(command awaited) int64 { return cmp.Or(command.GetHeardAt(), command.GetAwaitedAt()) }
