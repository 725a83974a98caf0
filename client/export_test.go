package client

import "time"

// SetClock replaces the clock by which a Shipper tells how old an idempotency key is.
func (s *Shipper) SetClock(now func() time.Time) { s.now = now }
