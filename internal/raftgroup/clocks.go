package raftgroup

import (
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/task"
)

const (
	// clockTolerance is how far a leader's clock may be from the quorum's and
	// still be the one that stamps commands.
	clockTolerance = 100 * time.Millisecond
	// clockMemory is how long a reading outweighs later ones that are behind it.
	// Those have usually just spent longer on the way.
	clockMemory = 2 * time.Second
	// maxClocks bounds the peers whose clocks are remembered.
	maxClocks = 4096
)

// clocks estimates the peers' wall clocks, so that no single clock that jumps
// can move a group's time. Delay only makes an estimate earlier.
type clocks struct {
	self uint64
	rt   task.Runtime

	mu    sync.Mutex
	peers map[uint64]reading
	// agreedOffsetNanos is the time that a majority was last known to have reached,
	// as an offset like a reading's. It is zero until there is one.
	agreedOffsetNanos int64
}

// reading is a peer's clock as an offset to the local one that never jumps.
type reading struct {
	offsetNanos int64
	// heardAt is when the peer was last heard, with this reading or a rejected one.
	takenAt, heardAt time.Duration
}

func newClocks(self uint64, rt task.Runtime) *clocks {
	return &clocks{self: self, rt: rt, peers: map[uint64]reading{}}
}

func (c *clocks) hear(peer uint64, unixNanos int64) {
	elapsed := c.rt.Elapsed()
	offset := unixNanos - int64(elapsed)
	c.mu.Lock()
	defer c.mu.Unlock()
	r, known := c.peers[peer]
	if !known && len(c.peers) >= maxClocks {
		return
	}
	switch behind, silence := time.Duration(r.offsetNanos-offset), elapsed-r.heardAt; {
	case known && behind > 0 && silence > clockMemory && behind <= silence+clockMemory:
		// It may have waited all through the silence, as it does when this process is paused.
		r.takenAt = elapsed
	case !known || behind <= 0 || elapsed-r.takenAt > clockMemory:
		r.offsetNanos, r.takenAt = offset, elapsed
	}
	r.heardAt = elapsed
	c.peers[peer] = r
}

// witness notes a time that a group has committed, and so one that has passed.
func (c *clocks) witness(unixNanos int64) {
	offset := unixNanos - int64(c.rt.Elapsed())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.agreedOffsetNanos = max(c.agreedOffsetNanos, offset)
}

// stamp returns, in Unix nanoseconds, the latest time that a majority of the
// voters' clocks has reached, or the local time if that is close to it.
func (c *clocks) stamp(voters []uint64) int64 {
	own, elapsed := c.rt.Now().UnixNano(), int64(c.rt.Elapsed())
	times := make([]int64, 0, 8)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range voters {
		if node == c.self {
			times = append(times, own)
		} else if r, known := c.peers[node]; known {
			times = append(times, elapsed+r.offsetNanos)
		}
	}
	majority := len(voters)/2 + 1
	if len(times) < majority {
		return 0 // The group's time stands still.
	}
	slices.Sort(times)
	reached := times[len(times)-majority]
	if len(times) == len(voters) {
		c.agreedOffsetNanos = reached - elapsed
	}
	// Clocks that were never heard might side with a slow one or with a fast one.
	// Between those two answers, time goes on from where it was last agreed.
	atMost := times[len(voters)-majority]
	if carried := min(elapsed+c.agreedOffsetNanos, atMost); time.Duration(carried-reached) > clockTolerance {
		return carried
	}
	if time.Duration(own-reached).Abs() <= clockTolerance {
		return own
	}
	return reached
}
