package flow

import (
	"context"
	"time"
)

// coreTurn is for how long a Core is kept while its work goes on.
const coreTurn = 10 * time.Millisecond

// Core is one goroutine's right to compute, under a Limit that counts cores. The zero value has no limit.
type Core struct {
	claim Claim
	since time.Duration
}

// Core returns one that is not held yet.
func (l *Limit) Core(key Key) Core { return Core{claim: l.Claim(key)} }

// Take is called before the work, and again after each bit of it. Once a turn is over, those who wait go first.
func (c *Core) Take(ctx context.Context) error {
	l := c.claim.limit
	if l == nil || c.claim.held > 0 && l.rt.Elapsed()-c.since < coreTurn {
		return nil
	}
	c.Leave()
	err := c.claim.Grow(ctx, 1)
	c.since = l.rt.Elapsed()
	return err
}

// Leave goes before any wait, and ends the work.
func (c *Core) Leave() { c.claim.Release() }
