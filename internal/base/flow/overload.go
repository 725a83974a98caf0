package flow

import "time"

const (
	// So many writes may always be in flight, and so many requests, however large. None is refused while fewer than
	// sparedRequests are in flight or wait. So clients that have few connections, and wait for their answers, are only slowed down.
	leastLimit, leastRequests, sparedRequests = 1024, 8, 32
	// longestBacklog is how long requests may wait unread in an overload, as a share of a late write's time. A refusal takes that long too.
	longestBacklog = 0.4
	// The limit is lifted when it has held nothing back for liftAfter, or for slowFactor times as long as writes take.
	liftAfter = 250 * time.Millisecond
	// It is also lifted once in trialBeats if at most one write in trialShare has been refused. Jitter can hide what a probe gains,
	// and so the only proof that all can be served is to try. If they cannot, that soon shows as a surge or a crowd.
	trialBeats, trialShare = 4, 4
	// The rate at which writes are served is averaged over servedTime, or over so many usual latencies if that is longer.
	servedTime, servedLatencies = 500 * time.Millisecond, 8
)

// overload is an adaptive concurrency limit that is in force only during an overload. Until then it watches for a surge (surge.go)
// and for a queue that lasts (crowd.go). It counts writes, of which a request may have many, and has no clock and no lock of its own.
type overload struct {
	inFlight, requests int
	// backlog counts the requests that have not asked yet, and backlogWait is how long that takes.
	backlog     int
	backlogWait time.Duration

	sample sample
	// beat numbers the present one.
	beat int64
	// served is the rate of late, and latency that of the last sample.
	served  float64
	latency time.Duration
	usual   usual
	surge   surge
	crowd   crowd

	// limit is zero while there is no overload. It is as many writes as take target, and has last held one back at boundAt.
	limit           int
	target, boundAt time.Duration
	// So many writes have been admitted and refused since the last chance of a trial.
	admitted, refused int
	assured           assured
	probe             probe
}

// hasRoom reports whether another request may be in flight.
func (o *overload) hasRoom(now time.Duration) bool {
	limit := o.inForce()
	return limit == 0 || o.inFlight < limit || o.assured.due(now) || o.requests < leastRequests
}

// inForce is the present limit, or zero.
func (o *overload) inForce() int {
	if o.probe.limit > 0 {
		return o.probe.limit
	}
	return o.limit
}

// sheds reports whether a request may be refused.
func (o *overload) sheds(now time.Duration) bool {
	if o.limit > 0 && o.probe.limit == 0 && now-o.boundAt > max(liftAfter, scaled(o.latency, slowFactor)) {
		o.lift()
	}
	return o.limit > 0
}

// backlogged reports whether the requests that wait unread need the CPU that one more write would take.
func (o *overload) backlogged(now time.Duration) bool {
	return o.backlogWait > scaled(o.usual.late(), longestBacklog) && o.backlog+o.requests >= leastLimit && !o.assured.due(now)
}

func (o *overload) begin(now time.Duration, writes int) {
	o.inFlight, o.requests = o.inFlight+writes, o.requests+1
	if o.sample.begun += writes; o.inForce() > 0 {
		o.admitted += writes
		o.assured.begin(now, writes)
	}
}

// end reports whether the sample is complete, so that judge must follow.
func (o *overload) end(now, latency time.Duration, writes int) bool {
	s := &o.sample
	s.most = max(s.most, o.inFlight+o.backlog)
	o.inFlight, o.requests = o.inFlight-writes, o.requests-1
	if o.inForce() > 0 {
		o.assured.end(now, latency-o.target, writes)
	}
	s.ended, s.lasted = s.ended+writes, now-s.since
	s.latencies += time.Duration(writes) * latency
	s.backlogWaits += time.Duration(writes) * o.backlogWait
	if latency+o.backlogWait > o.usual.late() {
		s.late += writes
	}
	if latency > o.usual.slow() {
		s.slow += writes
	}
	return s.lasted >= sampleTime
}

// judge draws the conclusions from a complete sample, at whose end so many keys have requests in flight.
func (o *overload) judge(now time.Duration, clock time.Time, keys int) {
	s, lastBeat := o.sample, o.beat
	o.sample, o.beat, o.latency = sample{since: now}, clock.UnixNano()/int64(beat), s.latency()
	if o.limit > 0 && o.beat/trialBeats != lastBeat/trialBeats {
		o.considerTrial()
	}
	if o.probe.factor != fewer {
		o.served += (s.rate() - o.served) * min(float64(s.lasted)/float64(max(servedTime, servedLatencies*o.usual.latency)), 1)
	}
	if o.probe.limit > 0 {
		if o.usual.charge(s); o.probe.add(s) {
			o.endProbe(now)
		}
		return
	}
	if o.limit > 0 {
		o.moveLimit(now, s, o.beat != lastBeat)
		return
	}
	o.crowd.add(s, o.requests+o.backlog, o.served)
	if o.watchForSurge(now, s, keys); o.limit == 0 {
		o.watchCrowd(now, o.beat != lastBeat)
	}
}

// impose puts the limit in force, with an assured rate.
func (o *overload) impose(now time.Duration, rate float64) {
	o.target, o.boundAt, o.assured = o.usual.late(), now, newAssured(now, rate)
	o.limit, o.admitted, o.refused = inFlightAt(o.served, o.target), 0, 0
}

func (o *overload) lift() {
	o.limit, o.probe, o.surge, o.crowd, o.usual.credit = 0, probe{}, surge{}, crowd{}, 0
}

// considerTrial waits for a few seconds' writes, in which a first queue has gone.
func (o *overload) considerTrial() {
	if float64(o.admitted) < o.served*trialBeats/2 {
		return
	}
	if o.refused*trialShare <= o.admitted+o.refused {
		o.lift()
	}
	o.admitted, o.refused = 0, 0
}

// moveLimit follows each sample in an overload. At each beat it tries whether a higher limit serves more.
func (o *overload) moveLimit(now time.Duration, s sample, atBeat bool) {
	o.usual.learn(o.served, o.usual.latency)
	o.limit = inFlightAt(o.served, o.target)
	draining := o.inFlight >= scaled(o.limit, more)
	if o.surge.stood > 0 && draining && s.slow > s.ended/2 {
		o.surge.queued.add(s)
	} else if o.surge.stood > 0 { // Its first queue has shown what the cluster can serve.
		o.assured.raise(o.surge.queued.rate())
		o.surge = surge{}
	}
	if !atBeat {
		return
	}
	switch o.assured.follow(o.served); {
	case !mayProbe(o.beat, o.latency):
	case o.assured.binds(o.served): // More may be in flight than the limit says.
		o.beginProbe(now, scaled(max(min(o.inFlight, inFlightAt(o.served, o.latency)), o.limit), more), more)
	case !draining:
		o.beginProbe(now, scaled(o.limit, more), more)
	}
}

func (o *overload) endProbe(now time.Duration) {
	p, sufficed := o.probe, o.boundAt < o.probe.settledAt
	switch o.probe, o.boundAt = (probe{}), min(o.boundAt+now-p.began, now); {
	case o.limit == 0:
		o.crowd.probed(p, &o.usual)
	case sufficed:
		o.lift()
	case !p.foundQueue():
		o.target = min(Cost(int64(p.limit), p.served), scaled(o.target, lateFactor))
	default:
		o.target = max(scaled(o.target, 1/more), o.usual.late())
		if scaled(o.inFlight, fewer) > scaled(o.limit, more) { // The assured rate keeps a long queue up.
			o.assured.rate *= assuredOfServed
		}
	}
}
