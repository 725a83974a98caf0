package task

import (
	"sync"
	"time"
)

// Quantile is a streaming estimate of the time that one in so many recent waits exceeds. It keeps
// no samples: each wait moves it up or down, by steps whose sizes make it settle at that quantile.
type Quantile struct {
	odds  time.Duration
	least time.Duration

	mu    sync.Mutex
	value time.Duration
}

// NewQuantile returns a Quantile that starts at least, and never falls below that.
// With odds of two it is the median.
func NewQuantile(odds int, least time.Duration) *Quantile {
	return &Quantile{odds: time.Duration(odds), least: least, value: least}
}

// Note takes in one wait, and reports whether that exceeded the quantile.
func (q *Quantile) Note(took time.Duration) (exceeded bool) {
	const nudgeParts = 32
	q.mu.Lock()
	defer q.mu.Unlock()
	step := q.value / nudgeParts
	if exceeded = took > q.value; exceeded {
		q.value += step
	} else {
		q.value = max(q.value-step/(q.odds-1), q.least)
	}
	return exceeded
}

// Value is where the quantile stands now.
func (q *Quantile) Value() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.value
}
