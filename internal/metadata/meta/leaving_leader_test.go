package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// drainRootLeaderAfterStalls has each of some disks stall for a while, and then drains meta-1.
// It returns how long that took to leave the root group, and fails if a node is taken for down meanwhile.
func drainRootLeaderAfterStalls(c *rig.Cluster, stalling ...string) time.Duration {
	c.Sleep(5 * time.Second)
	for _, name := range stalling {
		usual := c.Disks[name].LongestSync
		slowDown(c, name, 4*time.Second)
		_, err := c.Meta.ChangeRoster(context.Background(), &roster.Command{})
		c.Must(err)
		c.Sleep(4 * time.Second)
		slowDown(c, name, usual)
		c.Sleep(time.Second)
	}
	began := c.Runtime.Elapsed()
	c.Must(c.Operator().Drain(context.Background(), "meta-1"))
	c.Until("the drain", 2*time.Minute, func() bool {
		for _, n := range c.Meta.Roster().Nodes {
			c.Check(!n.Down, "%s was taken for down", n.Name)
		}
		return !c.Meta.Roster().Groups[roster.RootGroup].Involves(1)
	})
	return c.Runtime.Elapsed() - began
}

func TestALeaderThatLeavesPassesOverASlowSuccessor(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Shards: 1}, func(c *rig.Cluster) {
		c.Sleep(5 * time.Second)
		slowDown(c, "meta-2", 4*time.Second)
		_, err := c.Meta.ChangeRoster(context.Background(), &roster.Command{})
		c.Must(err)
		took := drainRootLeaderAfterStalls(c)
		c.Check(took < 5*time.Second, "the drain took %v", took)
	})
}

// If the lead went to and fro, a node might hold it at each of its checks for silence, but hardly in between.
func TestASlowSuccessorDoesNotHandTheLeadBackToALeaderThatLeaves(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 500*time.Millisecond; phase += 50 * time.Millisecond {
		rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Shards: 1, Stores: 12}, func(c *rig.Cluster) {
			c.Sleep(phase)
			took := drainRootLeaderAfterStalls(c, "meta-2", "meta-3", "meta-4")
			c.Check(took < 5*time.Second, "the drain took %v", took)
		})
	}
}

func TestALeaderLeavesThoughAllItsSuccessorsStaySlow(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Shards: 1}, func(c *rig.Cluster) {
		c.Sleep(5 * time.Second)
		for _, name := range []string{"meta-2", "meta-3", "meta-4"} {
			slowDown(c, name, 1200*time.Millisecond)
		}
		c.Until("the command", time.Minute, func() bool { return c.Operator().Drain(context.Background(), "meta-1") == nil })
		c.Until("the drain", 10*time.Minute, func() bool { return !c.Meta.Roster().Groups[roster.RootGroup].Involves(1) })
	})
}
