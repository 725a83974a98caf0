package client

import "time"

// SetClock replaces the clock by which a Client tells how old an idempotency key is.
func (c *Client) SetClock(now func() time.Time) { c.now = now }
