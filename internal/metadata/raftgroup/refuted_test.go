package raftgroup_test

import (
	"context"
	"testing"
	"time"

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
