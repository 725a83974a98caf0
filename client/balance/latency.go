package balance

import (
	"sync"
	"sync/atomic"
	"time"
)

// leastLatency is where an estimate starts. Differences below it do not matter.
const leastLatency = time.Millisecond

// latency estimates the 90th percentile of a gateway's recent answers. It keeps no samples:
// each answer nudges it up, or a ninth as far down.
type latency struct {
	estimate atomic.Int64 // zero until the first answer

	mu sync.Mutex
	// The nudges are large while there have been few recent answers, so that a client
	// which makes few requests learns from few.
	answers int
	last    time.Time
}

func (l *latency) value() time.Duration { return time.Duration(l.estimate.Load()) }

func (l *latency) note(took time.Duration, now time.Time) {
	const enoughAnswers, recent = 60, time.Second
	if !l.mu.TryLock() { // So many answers come that this one is not worth a wait.
		return
	}
	defer l.mu.Unlock()
	if now.Sub(l.last) > recent {
		l.answers /= 2
	}
	estimate := max(l.value(), leastLatency)
	if step := estimate / time.Duration(2+l.answers/2); took > estimate {
		estimate += step
	} else {
		estimate = max(estimate-step/9, leastLatency)
	}
	l.estimate.Store(int64(estimate))
	l.answers, l.last = min(l.answers+1, enoughAnswers), now
}
