package raftgroup

import (
	"slices"
	"time"
)

// If a node's monotonic clock jumps ahead, so do all the clocks that it carries on by it, and they pass for
// a majority. To the node, that looks just like a pause of its process. But through a pause its peers'
// monotonic clocks have moved as far. So after either it leaves its readings alone, and tells no time, until
// round trips have shown how much its clock has gained on theirs. It takes that off (see also suspension.go).

// longestUncheckedLeap is as short as it can be, since an idle node looks at its clock only at each tick.
const longestUncheckedLeap = longestTick

// leapCheck is about the leaps of the local monotonic clock that no peer has confirmed yet.
type leapCheck struct {
	// seenAt is the latest that the clock has shown.
	seenAt time.Duration
	// to is what it showed after the last of them. If there is none, length is zero.
	to, length time.Duration
}

// leapWitness is what one start of a peer says about those leaps.
type leapWitness struct {
	// knewBefore is set if it was heard before them, and inTouch if that was shortly before.
	knewBefore, inTouch bool
	// leastAhead is a lower bound on how far its monotonic clock was ahead of the local one then.
	leastAhead time.Duration
	// gained is how far the local clock has gained on it since, once it has answered.
	gained time.Duration
}

// noticeLeap must see each time of the monotonic clock before it is used. The caller holds the mutex.
func (c *clocks) noticeLeap(monotonic time.Duration) {
	if step := monotonic - c.leap.seenAt; step > longestUncheckedLeap && len(c.peers) > 0 {
		if c.leap.length == 0 {
			for _, p := range c.peers {
				p.leapWitness = leapWitness{knewBefore: true, inTouch: c.leap.seenAt-p.arrived <= clockMemory, leastAhead: p.sent - p.arrived}
			}
		}
		c.leap.to, c.leap.length = monotonic, c.leap.length+step
	}
	c.leap.seenAt = max(c.leap.seenAt, monotonic)
}

// measureGain takes an envelope that echoes one of this node's. A peer that was not known before the leaps has only its
// wall clock to show, which may be wrong. So it is believed only if it finds the agreed time ahead by just their length.
func (c *clocks) measureGain(p *peerClock, e *Envelope, monotonic time.Duration) {
	if p.knewBefore {
		p.gained = p.leastAhead - (time.Duration(e.EchoHeardNanos) - p.echoed)
	} else if c.agreed.known {
		p.gained = monotonic + c.stoodStill + time.Duration(c.agreed.offsetNanos-e.ClockUnixNanos)
	}
}

// checksLeap ends a check once a peer has answered, and the others that were in touch have too, or cannot change
// the outcome, or have had clockMemory to. The median of their answers and this node's holds, or in a tie the higher.
func (c *clocks) checksLeap(monotonic time.Duration) bool {
	if c.noticeLeap(monotonic); c.leap.length == 0 {
		return false
	}
	answers, heard, awaited, confirming := []time.Duration{0}, false, 0, 1
	for _, p := range c.peers {
		answered := p.echoed >= c.leap.to
		switch heard = heard || answered; {
		case answered && p.knewBefore && p.gained <= clockTolerance:
			answers, confirming = append(answers, 0), confirming+1
		case answered && (p.knewBefore || (p.gained-c.leap.length).Abs() <= 2*tickInterval):
			answers = append(answers, min(p.gained, c.leap.length))
		case p.inTouch && monotonic-c.leap.to <= clockMemory:
			awaited++
		}
	}
	if !heard || awaited > 0 && 2*confirming <= len(answers)+awaited {
		return true
	}
	slices.Sort(answers)
	if gained := answers[len(answers)/2]; gained > 0 {
		c.part(c.self, gained) // Or it was paused while its peer was suspended.
	}
	c.stoodStill, c.leap.length = c.stoodStill-answers[len(answers)/2], 0
	return false
}

// mayHaveLeapt is checksLeap for one group, which need not wait for other peers once most of its voters have seen no gain.
func (c *clocks) mayHaveLeapt(voters []uint64, monotonic time.Duration) bool {
	if !c.checksLeap(monotonic) {
		return false
	}
	confirming := 0
	for _, node := range voters {
		if p := c.peers[node]; node == c.self || p != nil && p.echoed >= c.leap.to && p.knewBefore && p.gained <= clockTolerance {
			confirming++
		}
	}
	return 2*confirming <= len(voters)
}
