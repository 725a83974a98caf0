package raftgroup_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
)

// Replicas that resume from memory write other entries in the place of a witness's point, in the same term and timeline.
func TestAForkIsRecognizedHoweverOftenItRestarts(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.save(leader, 3, 10)
		var own *timeline.Point
		c.on(leader, func(context.Context) { own = leader.host.LatestPoints()[0] })
		lost := own.CloneVT()
		lost.Stamp--
		c.save(leader, 3, 10)
		c.converge(c.nodes...)
		for restarts := range 4 {
			for _, n := range c.nodes {
				c.on(n, func(context.Context) {
					c.check(n.host.Holds(own) && !n.host.Holds(lost), "after %d restarts the two points are not told apart", restarts)
				})
			}
			c.sleep(time.Second)
			for _, n := range c.nodes {
				n.store.Flush()
				c.crash(n)
				c.start(n)
			}
			c.settle(c.nodes...)
		}
	})
}

// For a moment a replica has installed a snapshot, and still has the log that it wrote as a cut-off leader.
func TestALogThatASnapshotReplacesSaysNothingOfPoints(t *testing.T) {
	play(t, 3, func(c *cluster) {
		former := c.settle(c.nodes...)
		c.save(former, 1, 10)
		c.isolate(former)
		c.on(former, func(ctx context.Context) {
			task.Each(former.process, 40, 40, func(int) { _, _ = former.host.Propose(ctx, theGroup, []byte("lost")) })
		})
		leader := c.settle(c.without(former)...)
		c.save(leader, 1, 10)
		var committed *timeline.Point
		c.on(leader, func(context.Context) { committed = leader.host.LatestPoints()[0] })
		c.save(leader, 12, 30<<10)
		c.sleep(time.Second)
		c.save(leader, 1, 5<<10)
		c.sleep(time.Second)
		c.network.Heal()
		var installed *timeline.Point
		c.on(former, func(ctx context.Context) {
			for installed.GetIndex() < committed.Index && task.Sleep(ctx, former.process, 100*time.Microsecond) {
				former.host.Holds(committed)
				installed = former.host.AppliedPoint(theGroup)
			}
		})
		c.converge(c.nodes...)
		c.check(former.machines == 2, "the replica got no snapshot")
		c.on(former, func(context.Context) { c.check(former.host.Holds(committed), "a true point is refuted") })
		c.on(leader, func(context.Context) { c.check(leader.host.Holds(installed), "the replica has told of a false point") })
	})
}
