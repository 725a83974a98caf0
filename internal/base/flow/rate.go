package flow

import (
	"math"
	"sync"
	"time"
)

// Rate is a rate limiter: a leaky bucket, kept as the time at which the next piece of work may
// start (the generic cell rate algorithm). Callers state each cost as a time, so the rate may
// change from one call to the next. Work of any size waits only for the work before it.
type Rate struct {
	mu   sync.Mutex
	next time.Duration
}

// Cost is how long so many bytes take at a rate.
func Cost(bytes int64, perSecond float64) time.Duration {
	return time.Duration(float64(bytes) * float64(time.Second) / perSecond)
}

// Reserve gives work the next turn, and returns how long it must wait for that.
func (r *Rate) Reserve(now, cost time.Duration) time.Duration {
	return r.ReserveWithin(now, cost, 0, math.MaxInt64)
}

// ReserveWithin is Reserve that can save up a burst of idle time, and bounds the wait.
func (r *Rate) ReserveWithin(now, cost, burst, longestWait time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	wait := min(max(r.next-now, -burst), longestWait)
	r.next = now + wait + cost
	return max(wait, 0)
}
