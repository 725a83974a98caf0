package search

import (
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// Beside halvingWrites small writes a second, a core that searches rests for as long as it has worked.
	halvingWrites = 2500
	// A shorter read than heavyReadBytes is mostly waiting.
	heavyReadBytes = 128 << 10
	// Shorter rests than leastRest are saved up, since no timer is that exact.
	leastRest, longestRest = time.Millisecond, 5 * time.Second
	// turn is how long a core is kept without a read.
	turn = 5 * time.Millisecond
)

func (s *Service) restPerWork() float64 { return float64(s.files.WritesPerSecond()) / halvingWrites }

// core is the right to compute, for one goroutine. That gives it up before each read, and by the clock in between, so keys take turns.
type core struct {
	claim       flow.Claim
	since, owed time.Duration
}

// take may be called again. Work counts from the last call.
func (c *core) take(r *search) (err error) {
	if c.claim.Held() == 0 {
		c.claim, err = r.cores.Acquire(r.ctx, keyring.From(r.ctx).FlowKey(), 1)
	}
	c.since = r.rt.Elapsed()
	return err
}

// pace takes a core, or lets others have it first if its turn is over.
func (c *core) pace(r *search) error {
	if err := r.ctx.Err(); err != nil || c.claim.Held() > 0 && r.rt.Elapsed()-c.since < turn {
		return err
	}
	c.leave(r)
	return c.take(r)
}

// leave rests first, so that no other search takes the time which is meant for writes.
func (c *core) leave(r *search) {
	if c.claim.Held() == 0 {
		return
	}
	if c.owed += time.Duration(float64(r.rt.Elapsed()-c.since) * r.restPerWork()); c.owed >= leastRest {
		task.Sleep(r.ctx, r.rt, min(c.owed, longestRest))
		c.owed = 0
	}
	c.claim.Release()
}
