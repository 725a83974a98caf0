package raftgroup

import (
	"math"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// clockTolerance is how far a leader's clock may be from the quorum's and
	// still be the one that stamps commands.
	clockTolerance = 100 * time.Millisecond
	// clockMemory is how long a reading outweighs later ones that are behind it.
	// Those have usually just spent longer on the way.
	clockMemory = 2 * time.Second
	// maxPeers bounds the peers of which anything is remembered.
	maxPeers = 4096
)

// clocks estimates the peers' wall clocks, so that no single clock that jumps
// can move a group's time. Delay only makes an estimate earlier.
//
// A node that has just started may hear only two clocks that disagree. So leaders
// pass on the time that they stamp, and every node carries that on by itself.
type clocks struct {
	self uint64
	rt   task.Runtime

	mu    sync.Mutex
	peers map[uint64]reading
	// agreed is the time that this node last told, or was told by a leader.
	agreed reading
	// passOnUntil is how long after telling the time itself this node passes it on.
	passOnUntil time.Duration
}

// reading is a clock as an offset to the local one that never jumps.
type reading struct {
	known       bool
	offsetNanos int64
	// heardAt is when the clock was last heard, with this reading or a rejected one.
	takenAt, heardAt time.Duration
}

// after returns the reading once the clock has been heard again.
func (r reading) after(unixNanos int64, elapsed time.Duration) reading {
	offset := unixNanos - int64(elapsed)
	switch behind, silence := time.Duration(r.offsetNanos-offset), elapsed-r.heardAt; {
	case r.known && behind > 0 && silence > clockMemory && behind <= silence+clockMemory:
		// It may have waited all through the silence, as it does when this process is paused.
		r.takenAt = elapsed
	case !r.known || behind <= 0 || elapsed-r.takenAt > clockMemory:
		r.offsetNanos, r.takenAt = offset, elapsed
	}
	r.known, r.heardAt = true, elapsed
	return r
}

func newClocks(self uint64, rt task.Runtime) *clocks {
	return &clocks{self: self, rt: rt, peers: map[uint64]reading{}}
}

// sign writes this node's times on an envelope, for its peer to hear.
func (c *clocks) sign(e *Envelope) {
	e.ClockUnixNanos = c.rt.Now().UnixNano()
	elapsed := c.rt.Elapsed()
	c.mu.Lock()
	defer c.mu.Unlock()
	if elapsed < c.passOnUntil {
		e.AgreedUnixNanos = int64(elapsed) + c.agreed.offsetNanos
	}
}

func (c *clocks) hear(e *Envelope) {
	elapsed := c.rt.Elapsed()
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.peers[e.From]; r.known || len(c.peers) < maxPeers {
		c.peers[e.From] = r.after(e.ClockUnixNanos, elapsed)
	}
	if e.AgreedUnixNanos != 0 {
		c.agreed = c.agreed.after(e.AgreedUnixNanos, elapsed)
	}
}

// tell returns the time by the voters' clocks, in Unix nanoseconds: the latest that a
// majority has reached, or the local one if that is close to it. If it cannot tell,
// now is zero and latest is as late as it may be. Otherwise the two are the same.
func (c *clocks) tell(voters []uint64) (now, latest int64) {
	own, elapsed := c.rt.Now().UnixNano(), c.rt.Elapsed()
	times := make([]int64, 0, 8)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range voters {
		if node == c.self {
			times = append(times, own)
		} else if r := c.peers[node]; r.known {
			times = append(times, int64(elapsed)+r.offsetNanos)
		}
	}
	majority := len(voters)/2 + 1
	if len(times) < majority {
		return 0, math.MaxInt64
	}
	slices.Sort(times)
	// Clocks that were never heard might side with a slow one or with a fast one.
	reached, latest := times[len(times)-majority], times[len(voters)-majority]
	switch {
	case countNear(times, reached) >= majority:
	case c.agreed.known:
		reached = max(reached, int64(elapsed)+c.agreed.offsetNanos)
	case time.Duration(latest-reached) > clockTolerance:
		return 0, latest
	}
	c.agreed = reading{known: true, offsetNanos: reached - int64(elapsed), takenAt: elapsed, heardAt: elapsed}
	c.passOnUntil = elapsed + clockMemory
	reached = min(reached, slices.Max(times)) // What was carried on cannot be ahead of every clock.
	if time.Duration(own-reached).Abs() <= clockTolerance {
		return own, own
	}
	return reached, reached
}

func countNear(times []int64, to int64) (count int) {
	for _, t := range times {
		if time.Duration(t-to).Abs() <= clockTolerance {
			count++
		}
	}
	return count
}
