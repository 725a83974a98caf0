package flow

import (
	"cmp"
	"time"
)

const (
	// crowdedShare is how near to its peak a crowd stays.
	crowdedShare = 0.85
	// A crowd is probed once its writes have been late for probeAfter. If that finds a queue, it is shed once they have been
	// slow for as long again, or late for shortQueueAfter. So it was no slow spell that happened to end in the probe.
	probeAfter, shortQueueAfter = time.Second, 4 * time.Second
	// stopTime without an answer is a stop of the cluster, and no wave of slow writes.
	stopTime = 2 * time.Second
	// A probe can miss a queue, as when other gateways keep that up. So it is repeated while the crowd stands, ever more seldom.
	fewestBeats, mostBeats = 4, 64
)

// crowd is over leastLimit writes under way, whose number stays near its peak. A queue that grows is one, and so is one that
// fills its clients' connections. A queue that drains is none, nor are the writes of a steady load on jittery machines.
type crowd struct {
	most int
	// It has stood for so long, and has lately been below its share of the peak for thinFor.
	stood, thinFor time.Duration
	// lateFor is by how much its writes have been late more often than not since the last probe, and late sums up that time.
	lateFor time.Duration
	late    sample
	// resumedAt is the end of the last stop.
	resumedAt time.Duration
	// found is that probe, if it has found a queue. If it has not, the next is due at a multiple of so many beats.
	found probe
	beats int64
}

// add takes in a sample. Writes may move in waves, so a crowd ends only if it is thin for as long as it takes to be served.
func (c *crowd) add(s sample, requests int, served float64) {
	if s.most > leastLimit && requests >= sparedRequests && s.most >= scaled(c.most, crowdedShare) {
		c.most, c.thinFor = max(c.most, s.most), 0
	} else if c.thinFor += s.awake(); served*c.thinFor.Seconds() >= float64(c.most) {
		*c = crowd{}
		return
	}
	if c.stood += s.awake(); s.late > s.ended/2 {
		c.lateFor += s.awake()
	} else if c.lateFor -= s.awake(); c.lateFor < -probeAfter {
		c.lateFor, c.found = 0, probe{}
	}
	if s.lasted > stopTime {
		c.resumedAt = s.since + s.lasted
	}
	// A stop says nothing of the rate that can be served, and the writes that have waited through it nothing of the latency.
	if c.late.add(s); c.lateFor <= 0 || s.since+s.lasted-s.latency() < c.resumedAt {
		c.late, c.lateFor = sample{}, min(c.lateFor, 0)
	}
}

func (c *crowd) needsProbe(beat int64) bool {
	if c.lateFor > probeAfter {
		return c.beats == 0 || beat%fewestBeats == 0
	}
	return c.stood > probeAfter && beat%cmp.Or(c.beats, mostBeats) == 0
}

func (c *crowd) probed(p probe, usual *usual) {
	switch c.lateFor, c.late = 0, (sample{}); {
	case p.foundQueue():
		c.found = p
		if c.beats > 0 { // An earlier probe has missed it.
			usual.makeLate(p.measured.latency())
		}
	case c.beats == 0: // Other gateways may not have begun to probe yet.
		c.beats = fewestBeats
		usual.setLatency(min(p.measured.latency(), usual.late()))
	default:
		c.beats = min(2*c.beats, mostBeats)
		usual.setLatency(p.measured.latency())
	}
}

// watchCrowd probes a crowd, and imposes the limit on one that is a queue.
func (o *overload) watchCrowd(now time.Duration, atBeat bool) {
	c := &o.crowd
	if c.found.limit > 0 {
		if c.thinFor == 0 && c.lateFor > probeAfter && (c.lateFor > shortQueueAfter || c.late.latency()+c.late.backlogWait() > o.usual.slow()) {
			o.usual.makeLate(c.found.measured.latency())
			o.served = c.found.served
			o.impose(now, assuredOfServed*o.served)
		}
		return
	}
	catchesUp := c.lateFor < longestPause && !o.surges() && o.served > surgeFactor*o.usual.rate
	if !atBeat || catchesUp || !c.needsProbe(o.beat) || !mayProbe(o.beat, o.latency) {
		return
	}
	if c.late.lasted > servedTime {
		o.served, o.latency = c.late.rate(), max(o.latency, c.late.latency())
	}
	o.target, o.assured = o.usual.late(), newAssured(now, fewer*o.served)
	o.beginProbe(now, min(scaled(c.most, fewer), inFlightAt(o.served, o.target)), fewer)
}
