package raftgroup_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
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

func TestAReplicaWhoseStoreHangsStopsGatheringEntries(t *testing.T) {
	play(t, 3, func(c *cluster) {
		hung, hangs := c.settle(c.nodes...), true
		c.beforeApply = func() {
			for hangs {
				task.Sleep(context.Background(), hung.process, time.Second)
			}
		}
		_, _ = c.propose(hung, 0)
		c.until("another leader", func() bool { return hung.status().Leader != hung.id && hung.status().Leader != 0 })
		leader := c.nodes[hung.status().Leader-1]
		c.sleep(35 * time.Second)

		before := hung.status().Committed
		c.save(leader, 20, 1<<10)
		c.sleep(time.Second)
		c.check(hung.status().Committed == before, "it has taken %d more entries that it cannot apply", hung.status().Committed-before)

		hangs = false
		c.converge(c.nodes...)
	})
}
