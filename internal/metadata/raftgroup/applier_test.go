package raftgroup_test

import (
	"testing"
	"time"
)

// The library hands a replica only a few MiB at a time. One that rested after each such
// run would fall behind a busy leader without end, and keep all of that log in memory.
func TestFollowersKeepUpWithABusyLeader(t *testing.T) {
	_, err := playSeed(1, 3, func(c *cluster) {
		c.segmentBytes = 0
		for _, n := range c.nodes {
			c.crash(n)
			c.start(n)
		}
		leader := c.settle(c.nodes...)
		began := c.world.Elapsed()
		c.save(leader, 200, 256<<10)
		ended := c.world.Elapsed()
		c.settle(c.nodes...)
		lag := c.world.Elapsed() - ended
		c.check(lag < 500*time.Millisecond, "the followers were %v of simulated time behind, after %v of load", lag, ended-began)
	})
	if err != nil {
		t.Error(err)
	}
}
