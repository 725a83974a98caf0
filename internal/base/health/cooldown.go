package health

import (
	"sync"
	"time"
)

// mostDoublings bounds a cooldown at 32 times the first.
const mostDoublings = 5

// Cooldown is the time for which something that has failed is not tried again. Each is twice as long as the last (exponential backoff),
// unless the time since that ended is longer than the longest.
type Cooldown struct {
	First time.Duration

	mu        sync.Mutex
	until     time.Duration
	doublings int
}

// Begin returns how long the new cooldown is, or zero if the last one goes on.
func (c *Cooldown) Begin(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case now < c.until:
		return 0
	case c.until == 0 || now-c.until > c.First<<mostDoublings:
		c.doublings = 0
	default:
		c.doublings = min(c.doublings+1, mostDoublings)
	}
	c.until = now + c.First<<c.doublings
	return c.until - now
}

// Lasts reports whether one is under way.
func (c *Cooldown) Lasts(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now < c.until
}
