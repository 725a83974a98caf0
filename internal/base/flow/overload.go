package flow

import "time"

// As in CoDel, the sign of overload is a standing queue: for a while, most requests are slow. But a pause, such
// as a change of leader, leaves one too, which must be worked off without a refusal. And slow disks look the same, though no
// refusal would help there. So a queue is shed in two cases (journal/surges.md):
//
//   - In a surge, more has come since the queue began than the usual rate explains. That is known within a tenth of a second.
//   - Any other queue may stand for seconds. If it is not being worked off by then, a probe halves the rate for a
//     moment, as BBR's does. If that ends the slowness, it was a queue. If not, it is the usual latency from now on.
//     Long latencies are probed even if they are usual (lasting.go).
const (
	// So many writes may always be in flight, and so many requests, however large. None is refused while fewer than
	// sparedRequests are in flight or wait. So clients that have few connections, and wait for their answers, are only slowed down.
	leastLimit, leastRequests, sparedRequests = 1024, 8, 32
	// A request is slow if it takes longer than targetLatency, and slowFactor times as long as is usual. The latter counts
	// where disks are slow or nodes far apart. There a third more load can double the latency, though nothing is saturated.
	targetLatency = 25 * time.Millisecond
	slowFactor    = 2.5
	// Under the limit it is slow sooner, so that a key which is not refused waits at most twice as long as usual.
	limitedFactor = 1.5
	// longestBacklog is how long requests may wait unread in an overload. A refusal takes that long too.
	longestBacklog = 10 * time.Millisecond
	// A surge has surgeFactor times the usual rate, and its queue may stand for shedAfter.
	shedAfter   = 100 * time.Millisecond
	surgeFactor = 1.1
	// Another queue may stand for probeAfter, or for longestPause while it is served at surgeFactor times the usual rate.
	// The requests that a pause of up to that length has kept away are no surge when they come.
	probeAfter, longestPause = 3 * time.Second, 10 * time.Second
	// A probe lasts for so many of the slow latencies.
	probeLatencies = 3
	// The limit moves by a tenth after each sample, and is lifted when it has held nothing back for liftAfter.
	sampleTime = 50 * time.Millisecond
	liftAfter  = 250 * time.Millisecond
)

// A refusal takes CPU too. If refusals fill the cores, requests stay slow however few are let in,
// and the limit alone would let almost none in. So a rate is assured whatever the limit: a share of the rate that was served
// while the queue stood. In a surge, which needs more refusals, that share is lower, but nearly all of the usual rate is assured too.
const (
	assuredOfServed, assuredOfSurge, assuredOfUsual = 0.7, 0.4, 0.95
	// assuredBurst is for how long the assured rate can be saved up.
	assuredBurst = 50 * time.Millisecond
)

// overload is an adaptive concurrency limit that is in force only during an overload. It
// counts writes, of which a request may have many, and has no clock and no lock of its own.
type overload struct {
	inFlight, requests int
	// backlog counts the requests that have not asked yet, and backlogWait is how long that takes.
	backlog     int
	backlogWait time.Duration
	// limit is zero while there is no overload. It has last held a request back at boundAt.
	limit   int
	boundAt time.Duration
	// One write is assured in every assuredGap, and the next at assuredAt.
	assuredGap, assuredAt time.Duration
	// probeUntil is set during a probe, which lets in only the assured rate, and refuses nothing. Before it, a write took probedLatency.
	probeUntil, probedLatency time.Duration

	calm calmRates
	// served is the rate of about the last half second without a probe.
	served float64
	// overdue is how many writes fewer than usual came before the congestion, and may still be waiting in their clients.
	overdue float64
	// usualLatency follows the mean of the samples: down at once, and up slowly.
	usualLatency time.Duration

	// sample counts the latest writes, and congestion all since the last sample without a queue began.
	sample, congestion counts
	// stood is for how long samples have shown a queue. A pause makes one long sample, and so does not count.
	stood   time.Duration
	lasting lasting
}

// counts counts the writes since some moment.
type counts struct {
	since              time.Duration
	begun, ended, slow int
	// latencies is the sum for those that have ended, and backlogWaits that of their waits before.
	latencies, backlogWaits time.Duration
}

func (c counts) perSecond(count int, now time.Duration) float64 {
	return float64(count) / (now - c.since).Seconds()
}

func (c counts) mean(sum time.Duration) time.Duration { return sum / time.Duration(c.ended) }

func newOverload(now time.Duration) overload {
	return overload{sample: counts{since: now}, congestion: counts{since: now}, lasting: lasting{patience: longestPause}}
}

// hasRoom reports whether another request may be in flight.
func (o *overload) hasRoom(now time.Duration) bool {
	return o.limit == 0 || now >= o.assuredAt || o.requests < leastRequests || o.inFlight < o.limit && o.probeUntil == 0
}

// sheds reports whether a request may be refused.
func (o *overload) sheds(now time.Duration) bool {
	if o.probeUntil == 0 && now-o.boundAt > liftAfter {
		o.limit = 0
	}
	return o.limit > 0 && o.probeUntil == 0
}

// backlogged reports whether the requests that wait unread need the CPU that one more write would take.
func (o *overload) backlogged(now time.Duration) bool {
	return o.backlogWait > longestBacklog && o.backlog+o.requests >= leastLimit && now < o.assuredAt
}

func (o *overload) begin(now time.Duration, writes int) {
	o.inFlight, o.requests = o.inFlight+writes, o.requests+1
	o.sample.begun += writes
	o.congestion.begun += writes
	o.assuredAt = min(max(o.assuredAt, now-assuredBurst), now) + time.Duration(writes)*o.assuredGap
}

func (o *overload) end(now, latency time.Duration, writes, keys int) {
	o.inFlight, o.requests = o.inFlight-writes, o.requests-1
	o.congestion.ended += writes
	o.sample.ended += writes
	o.sample.latencies += time.Duration(writes) * latency
	o.sample.backlogWaits += time.Duration(writes) * o.backlogWait
	if latency > o.target() {
		o.sample.slow += writes
	}
	o.lasting.end(now, latency+o.backlogWait, writes, o.inFlight+o.backlog > leastLimit && o.requests+o.backlog >= sparedRequests)
	if now-o.sample.since >= sampleTime {
		o.judge(now, keys)
		o.sample = counts{since: now}
	}
}

func (o *overload) target() time.Duration {
	factor := slowFactor
	if o.limit > 0 {
		factor = limitedFactor
	}
	return max(targetLatency, time.Duration(factor*float64(o.usualLatency)))
}

// prompt is how many writes in flight would each take the target at a rate, by Little's law.
func (o *overload) prompt(rate float64) int { return max(int(rate*o.target().Seconds()), leastLimit) }

// judge draws the conclusions from a complete sample, at whose end so many keys have requests in flight.
func (o *overload) judge(now time.Duration, keys int) {
	if o.probeUntil != 0 {
		o.endProbeIfDue(now)
		return
	}
	rate, slow := o.sample.perSecond(o.sample.ended, now), o.sample.slow > o.sample.ended/2
	o.served += (rate - o.served) / 10
	if o.lasting.needsProbe() && o.limit == 0 {
		o.probe(now, o.lasting.latency)
		return
	}
	if o.limit > 0 {
		o.lasting.patience = shortestPatience
		o.moveLimit(slow)
		return
	}
	queued := o.inFlight > o.prompt(rate) && o.requests >= sparedRequests
	if o.sample.mean(o.sample.backlogWaits) > targetLatency && o.backlog+o.requests >= leastLimit {
		queued, slow = true, true
	}
	switch {
	case !queued && !slow:
		o.carryOver()
		o.calm.add(o.sample.perSecond(o.sample.begun, now))
		o.congestion, o.stood = o.sample, 0
		o.learnLatency()
	case !queued || !slow: // Few requests are slow, or some are stuck on a shard that is down while the others pass.
		o.stood = max(o.stood-shedAfter, 0)
		o.learnLatency()
	default:
		if o.stood += min(now-o.sample.since, shedAfter); o.stood > shedAfter {
			o.judgeQueue(now, keys)
		}
	}
}

func (o *overload) moveLimit(slow bool) {
	if o.limit == leastLimit || o.requests <= leastRequests { // No lower limit could end the slowness.
		o.learnLatency()
	}
	if o.congestion = o.sample; slow {
		o.limit = max(o.limit-o.limit/10, leastLimit)
	} else {
		o.limit = min(o.limit+o.limit/10, max(o.limit, 2*o.inFlight))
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

// learnLatency takes slowness for normal once it has lasted for seconds.
func (o *overload) learnLatency() {
	o.usualLatency = min(max(o.usualLatency, time.Duration(float64(targetLatency)/slowFactor))*101/100, o.sample.mean(o.sample.latencies))
}

// judgeQueue follows each sample of a standing queue.
func (o *overload) judgeQueue(now time.Duration, keys int) {
	usual, rate := o.calm.usual(), o.congestion.perSecond(o.congestion.begun+o.backlog-int(o.overdue), now)
	// A load that starts from rest is slow at first, while connections are opened and heaps grow. It may be, unless another key has to wait with it.
	served := o.congestion.perSecond(o.congestion.ended, now)
	switch starting := o.calm.wasIdle(max(rate, o.sample.perSecond(o.sample.ended, now))); {
	case starting && keys > 1:
		o.impose(now, assuredOfServed*served)
	case !starting && rate > surgeFactor*usual:
		o.impose(now, max(assuredOfUsual*usual, assuredOfSurge*served))
	case o.stood > longestPause, o.stood > probeAfter && (starting || o.served < surgeFactor*usual):
		o.probe(now, o.sample.mean(o.sample.latencies+o.sample.backlogWaits))
	}
}

func (o *overload) probe(now, latency time.Duration) {
	o.impose(now, o.served/2)
	o.probedLatency = latency
	o.probeUntil = now + min(probeLatencies*o.sample.mean(o.sample.latencies), probeAfter) + sampleTime
}

func (o *overload) endProbeIfDue(now time.Duration) {
	if now < o.probeUntil {
		return
	}
	latency := o.sample.mean(o.sample.latencies) // It may be less than the usual load can have.
	o.usualLatency, o.probeUntil, o.limit = max(o.usualLatency, latency), 0, 0
	if o.lasting.probed(); latency < o.probedLatency*2/3 {
		o.usualLatency = min(o.usualLatency, time.Duration(float64(o.probedLatency)/slowFactor)) // That queue must count as slow from now on.
		o.impose(now, assuredOfServed*o.served)
	}
}

// impose puts the limit in force.
func (o *overload) impose(now time.Duration, assured float64) {
	o.limit = leastLimit // The target depends on there being one.
	o.limit, o.assuredGap = o.prompt(max(o.served, assured)), time.Duration(float64(time.Second)/max(assured, 1))
	o.boundAt, o.assuredAt, o.stood, o.overdue = now, now, 0, 0
}
