package meta

import (
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
)

// Busy gateways start their batches on a grid, so that their commits share a round (see package commit). Its beats are a few
// milliseconds apart, and machines' clocks often differ by more. So all go by one clock, that of the first shard's leader.
// No answer depends on it.

// gridMemory is how long a reading of that clock counts at least, and half as long as at most.
const gridMemory = time.Second

// gridClock knows what that leader's clock shows when a call arrives that leaves now. A delay only makes a reading later, so the least counts.
type gridClock struct {
	mu sync.Mutex
	// least and leastBefore are offsets to Runtime.Elapsed, of the readings from since on, and of the period before. Zero is none.
	least, leastBefore int64
	since              time.Duration
}

func (g *gridClock) note(unixNanos int64, sent time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	offset := unixNanos - int64(sent)
	switch age := sent - g.since; {
	case g.least == 0 || age > 2*gridMemory:
		g.least, g.leastBefore, g.since = offset, offset, sent
	case age > gridMemory:
		g.least, g.leastBefore, g.since = offset, g.least, sent
	default:
		g.least = min(g.least, offset)
	}
}

// GridTime is the clock on which the grid lies. It is this process's own until the leader has told its.
func (c *Client) GridTime() time.Time {
	g := &c.grid
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.least == 0 {
		return c.rt.Now()
	}
	return time.Unix(0, int64(c.rt.Elapsed())+min(g.least, g.leastBefore))
}

func (c *Client) noteGridTime(a attempt) {
	const firstShard = 1
	if a.err == nil && a.response.CameUnixNanos != 0 && a.node == c.groups[firstShard].leader.Load() {
		c.grid.note(a.response.CameUnixNanos, a.sent)
	}
}

// gridTime returns Response.CameUnixNanos.
func (s *Server) gridTime() int64 {
	if !s.client.Roster().Allows(protocol.GridClock) {
		return 0
	}
	return s.rt.Now().UnixNano()
}
