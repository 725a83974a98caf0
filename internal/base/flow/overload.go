package flow

import (
	"time"
)

// As in CoDel, the sign of overload is a standing queue: for a while, most requests are slow.
// But a pause, such as a change of leader, leaves one too, and that must be worked off
// without a refusal. The two differ in how many requests have come since the queue began.
// After a pause they are only as many as usual, and in a surge they are more.
const (
	// leastLimit requests may always be in flight. So clients that have no more connections
	// than that, and wait for their answers, are slowed down but never refused.
	leastLimit = 1024
	// A request is slow if it takes longer than targetLatency, and slowFactor times as long as is usual. The latter counts
	// where disks are slow or nodes far apart. There a third more load can double the latency, though nothing is saturated.
	targetLatency = 25 * time.Millisecond
	slowFactor    = 2.5
	// Shedding begins when a queue has stood for shedAfter, and came with surgeFactor times the usual rate.
	shedAfter   = 100 * time.Millisecond
	surgeFactor = 1.1
	// A load that starts from rest is slow at first, while connections are opened and heaps grow.
	// Its queue may stand for longer, unless another key has to wait in it.
	shedAfterAtStart = 3 * time.Second
	// The requests that a pause has kept away, up to those of longestPause, are no surge when they come.
	longestPause = 10 * time.Second
	// The limit moves by a tenth after each sample, and is lifted when it has refused nothing for liftAfter.
	sampleTime = 50 * time.Millisecond
	liftAfter  = 250 * time.Millisecond
)

// A refusal takes CPU too. If refusals fill the cores, requests stay slow however few are let in,
// and the limit alone would let almost none in. So a rate is assured whatever the limit: the
// larger of these shares of the usual rate, and of the rate that was served while the queue stood.
const (
	assuredOfUsual, assuredOfUtmost = 0.95, 0.7
	// assuredBurst is for how long the assured rate can be saved up.
	assuredBurst = 250 * time.Millisecond
)

// overload is an adaptive concurrency limit that is in force only during an overload. It
// has no clock and no lock of its own.
type overload struct {
	inFlight int
	// backlog counts the requests that have not asked yet, and backlogWait is how long that takes.
	backlog     int
	backlogWait time.Duration
	// limit is zero while nothing is shed.
	limit     int
	refusedAt time.Duration
	// One request is assured in every assuredGap, and the next at assuredAt.
	assuredGap, assuredAt time.Duration

	calm calmRates
	// overdue is how many requests fewer than usual came before the congestion, and may still be waiting in their clients.
	overdue float64
	// usualLatency follows the mean of the samples: down at once, and up slowly.
	usualLatency time.Duration

	// sample counts the latest requests, and congestion all since the last sample without a queue began.
	sample, congestion counts
	// standingSince is when the present run of slow samples was first seen, or zero.
	standingSince time.Duration
}

// counts counts the requests since some moment.
type counts struct {
	since              time.Duration
	begun, ended, slow int
	// latencies is the sum for those that have ended.
	latencies time.Duration
}

func (c counts) perSecond(count int, now time.Duration) float64 {
	return float64(count) / (now - c.since).Seconds()
}

func newOverload(now time.Duration) overload {
	return overload{sample: counts{since: now}, congestion: counts{since: now}}
}

// full reports whether one more request would be too many.
func (o *overload) full(now time.Duration) bool {
	if now-o.refusedAt > liftAfter {
		o.limit = 0
	}
	return o.limit > 0 && o.inFlight+o.backlog >= o.limit && now < o.assuredAt
}

func (o *overload) begin(now time.Duration) {
	o.inFlight++
	o.sample.begun++
	o.congestion.begun++
	o.assuredAt = min(max(o.assuredAt, now-assuredBurst), now) + o.assuredGap
}

func (o *overload) end(now, latency time.Duration, keys int) {
	o.inFlight--
	latency += o.backlogWait
	o.congestion.ended++
	o.sample.ended++
	if o.sample.latencies += latency; latency > o.target() {
		o.sample.slow++
	}
	if now-o.sample.since >= sampleTime {
		o.judge(now, keys)
		o.sample = counts{since: now}
	}
}

func (o *overload) target() time.Duration {
	return max(targetLatency, time.Duration(slowFactor*float64(o.usualLatency)))
}

// judge draws the conclusions from a complete sample, at whose end so many keys have requests in flight.
func (o *overload) judge(now time.Duration, keys int) {
	// By Little's law, so many in flight would each take the target.
	prompt := max(int(o.sample.perSecond(o.sample.ended, now)*o.target().Seconds()), leastLimit)
	queued, slow := o.inFlight+o.backlog > prompt, o.sample.slow > o.sample.ended/2
	o.learnLatency()
	switch {
	case o.limit > 0 && slow:
		o.limit, o.congestion = max(o.limit-o.limit/10, leastLimit), o.sample
	case o.limit > 0:
		o.limit, o.congestion = min(o.limit+o.limit/10, max(o.limit, 2*(o.inFlight+o.backlog))), o.sample
	case !queued && !slow:
		o.carryOver()
		o.calm.add(o.sample.perSecond(o.sample.begun, now))
		o.congestion, o.standingSince = o.sample, 0
	case !queued || !slow:
		o.standingSince = 0 // Few requests are slow, or some are stuck on a shard that is down while the others pass.
	case o.standingSince == 0:
		o.standingSince = now
	case now-o.standingSince >= shedAfter:
		o.shedIfSurge(now, prompt, keys)
	}
}

// carryOver updates overdue at a sample without a queue. Such a sample does not prove that a backlog has ended, because
// that waits in the clients once their connections are full. While they send no more than usual they have none, so overdue fades.
func (o *overload) carryOver() {
	const keptShare = 0.9
	usual := o.calm.usual()
	expected, came := usual*(o.sample.since-o.congestion.since).Seconds(), float64(o.congestion.begun-o.sample.begun)
	if came > surgeFactor*expected {
		o.overdue += surgeFactor*expected - came
	} else {
		o.overdue = keptShare*o.overdue + expected - came
	}
	o.overdue = min(max(o.overdue, 0), usual*longestPause.Seconds())
}

// learnLatency takes slowness for normal once it has lasted for seconds, unless a lower limit could still end it.
func (o *overload) learnLatency() {
	if o.limit <= leastLimit {
		o.usualLatency = time.Duration(1.01 * float64(o.target()) / slowFactor)
	}
	o.usualLatency = min(o.usualLatency, o.sample.latencies/time.Duration(o.sample.ended))
}

func (o *overload) shedIfSurge(now time.Duration, limit, keys int) {
	usual, rate := o.calm.usual(), o.congestion.perSecond(o.congestion.begun-int(o.overdue), now)
	if rate <= surgeFactor*usual || o.calm.wasIdle(rate) && keys == 1 && now-o.standingSince < shedAfterAtStart {
		return
	}
	assured := max(assuredOfUsual*usual, assuredOfUtmost*o.congestion.perSecond(o.congestion.ended, now))
	o.assuredGap = time.Duration(float64(time.Second) / assured)
	o.limit, o.refusedAt, o.assuredAt, o.standingSince, o.overdue = limit, now, now, 0, 0
}
