package patient

import "sync/atomic"

// maxRequests bounds the requests in progress at one door, and so the memory that they hold.
const maxRequests = 16 << 10

// Crowd counts a door's requests in progress. The zero value is ready.
type Crowd struct{ inside atomic.Int64 }

// Enter reports whether there is room for one more. If so, Leave must follow.
func (c *Crowd) Enter() bool {
	if c.inside.Add(1) <= maxRequests {
		return true
	}
	c.Leave()
	return false
}

// Leave ends a request.
func (c *Crowd) Leave() { c.inside.Add(-1) }
