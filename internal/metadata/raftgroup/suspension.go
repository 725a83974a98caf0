package raftgroup

import (
	"slices"
	"time"
)

// While a virtual machine is paused, its monotonic clock stands still too. A node carries the clocks of
// silent peers on by that clock, so they would all fall behind with its own, and outvote those that are right.
//
// A live peer's monotonic clock shows what was missed. As in NTP, an envelope from the peer gives a lower
// bound on how far that clock is ahead of the local one, and an envelope to the peer an upper bound, whatever
// their delays. If a lower bound exceeds an earlier upper one, the local clock has stood still, or the peer's
// has jumped. The node cannot tell the time until its other peers have settled which, or had their chance to.

// roundTrip compares the monotonic clock of one start of a peer with the local one, without stoodStill.
type roundTrip struct {
	// The peer's last envelope had this boot and this monotonic time, and arrived at this one.
	boot          uint64
	sent, arrived time.Duration
	// echoed is when the last envelope left that the peer has heard.
	echoed time.Duration
	// mostAhead is the upper bound, if bounded is set. It is not renewed during a doubt.
	mostAhead time.Duration
	bounded   bool
	// missed is by how much the bound has been exceeded in the present doubt.
	missed time.Duration
	// boundsFrom keeps envelopes from before the last doubt from giving a bound.
	boundsFrom time.Duration
}

// compareMonotonic takes an envelope that has arrived at a time of the monotonic clock. The caller holds the mutex.
func (c *clocks) compareMonotonic(r *roundTrip, e *Envelope, monotonic time.Duration) {
	if r.boot, r.sent, r.arrived = e.Boot, time.Duration(e.ElapsedNanos), monotonic; e.EchoBoot == c.boot {
		r.echoed = time.Duration(e.EchoElapsedNanos)
	}
	switch missed := r.sent - monotonic - r.mostAhead; {
	case r.bounded && missed > clockTolerance:
		if r.missed = max(r.missed, missed); c.doubtSince == 0 {
			c.doubtSince = monotonic
		}
	case c.doubtSince == 0 && e.EchoBoot == c.boot && r.echoed > r.boundsFrom:
		r.mostAhead, r.bounded = time.Duration(e.EchoHeardNanos)-r.echoed, true
	}
}

// inDoubt ends a doubt once all peers that were in touch have answered, or after clockMemory. The median
// of their answers and this node's holds. In a tie it has stood still, which is far more common than a jump.
func (c *clocks) inDoubt(monotonic time.Duration) bool {
	if c.doubtSince == 0 {
		return false
	}
	answers := []time.Duration{0}
	for _, p := range c.peers {
		// What the peer sent before it heard from this node again may have waited all through the suspension.
		answered := p.bounded && p.echoed >= c.doubtSince
		if p.bounded && !answered && c.doubtSince-p.arrived <= clockMemory && monotonic-c.doubtSince <= clockMemory {
			return true
		}
		if answered || p.missed > 0 {
			answers = append(answers, p.missed)
		}
	}
	slices.Sort(answers)
	missed := answers[len(answers)/2]
	for _, p := range c.peers {
		p.mostAhead, p.boundsFrom = p.mostAhead+max(missed, p.missed), c.doubtSince
		p.missed = 0
	}
	c.stoodStill, c.doubtSince = c.stoodStill+missed, 0
	return false
}
