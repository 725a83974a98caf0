package flow

import "time"

// shedAfter is for how long the queue of a surge may stand.
const shedAfter = 100 * time.Millisecond

// surge is a queue that more writes than usual have made. A pause, such as a change of leader, leaves a queue too,
// which must be worked off without a refusal. But then no more have come than the usual rate explains (usual.credit).
type surge struct {
	// queued sums up the latest samples that have all shown a queue, and stood is their time awake.
	queued sample
	stood  time.Duration
}

// surges reports whether more has come than the usual rate explains.
func (o *overload) surges() bool { return o.usual.credit+leastLimit < float64(o.backlog) }

// watchForSurge learns what is usual from a sample, or imposes the limit.
func (o *overload) watchForSurge(now time.Duration, s sample, keys int) {
	many := o.inFlight > inFlightAt(s.rate(), o.usual.slow()) && o.requests >= sparedRequests
	slow, unread := s.slow > s.ended/2, s.backlogWait() > o.usual.late() && o.backlog+o.requests >= leastLimit
	// If only one of the first two holds, few requests are slow, or some are stuck on a shard that is down while the others pass.
	if many && slow || unread {
		o.surge.stood += s.awake()
		o.surge.queued.add(s)
	} else {
		o.surge = surge{}
	}
	if many || slow || unread {
		o.usual.charge(s)
	} else {
		o.usual.settle(s)
	}

	// A queue must not become usual. Only a probe can raise the latency of a crowd.
	rate, latency := s.perSecond(s.begun), s.latency()
	if unread || slow && o.crowd.most > 0 {
		rate = o.usual.rate
	}
	if o.crowd.stood > probeAfter {
		latency = min(latency, o.usual.latency)
	}
	o.usual.learn(rate, latency)

	// A load that starts from rest is slow at first, while connections are opened and heaps grow. It may be, unless another key has to wait with it.
	if o.surge.stood > shedAfter && o.crowd.thinFor == 0 && o.surges() && (keys > 1 || !o.usual.wasIdle(s.perSecond(max(s.begun, s.ended)))) {
		o.served = max(o.served, o.surge.queued.rate())
		o.impose(now, max(assuredOfUsual*o.usual.rate, assuredOfServed*o.served))
	}
}
