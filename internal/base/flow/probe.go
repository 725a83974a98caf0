package flow

import (
	"math/bits"
	"time"
)

const (
	// Probes begin on the beats of the clock, so that gateways which share a queue change their parts of it together.
	beat = time.Second
	// Without a limit, a probe lets in fewer times the rate, and more only if that is not late. Under one, it raises the limit by a factor of more.
	fewer, more = 0.5, 1.25
	// The rate follows such a change fully where nothing is saturated, and by half if latencies grow in step with it.
	// If it follows by under leastResponse, there is a queue.
	leastResponse = 0.4
	// There is one too if half the rate takes under leastLatency times as long.
	leastLatency = 0.55
	// A probe measures for two latencies, within these bounds.
	shortestProbe, longestProbe = 2 * sampleTime, beat
)

// probe changes the limit for a moment, much as BBR's do. If about as many writes are served all the same,
// the difference only stands in a queue. No latency alone can tell that: slow disks and busy links raise it too.
type probe struct {
	// limit is zero unless a probe is under way.
	limit int
	// factor is by how much the rate would change if nothing were saturated.
	factor float64
	// served and latency are those before it.
	served  float64
	latency time.Duration
	// It measures from settledAt on.
	began, settledAt time.Duration
	measured         sample
}

// mayProbe leaves enough beats between probes for one to end. Their number is a power of two, so gateways that differ in it still meet.
func mayProbe(beats int64, latency time.Duration) bool {
	return beats%(1<<bits.Len(uint((latency+measuredFor(latency))/beat))) == 0
}

func measuredFor(latency time.Duration) time.Duration {
	return min(max(2*latency, shortestProbe), longestProbe)
}

func (o *overload) beginProbe(now time.Duration, limit int, factor float64) {
	// In a growing queue, the writes in flight will take longer than those that have just ended.
	settles := max(o.latency, min(Cost(int64(o.inFlight), o.served), 2*o.latency))
	o.probe = probe{limit: limit, factor: factor, served: o.served, latency: o.latency, began: now, settledAt: now + settles}
}

// add takes in a sample, and reports whether the probe is over.
func (p *probe) add(s sample) bool {
	if s.since+s.lasted/2 >= p.settledAt {
		p.measured.add(s)
	}
	return p.measured.lasted >= measuredFor(p.latency)
}

func (p *probe) foundQueue() bool {
	return (p.measured.rate()/p.served-1)/(p.factor-1) < leastResponse || p.factor == fewer && p.measured.latency() < scaled(p.latency, leastLatency)
}
