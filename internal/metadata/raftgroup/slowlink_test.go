package raftgroup_test

import (
	"fmt"
	"testing"
	"time"
)

func TestASlowLinkDoesNotSideWithASlowClock(t *testing.T) {
	const delay = 900 * time.Millisecond
	for _, skew := range []time.Duration{-5 * time.Hour, -delay, 0, 5 * time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			play(t, 3, func(c *cluster) {
				c.settle(c.nodes...)
				for _, n := range c.nodes {
					c.crash(n)
				}
				c.slowSender, c.slowBy = address(c.nodes[2].id), delay
				for _, n := range c.nodes {
					c.start(n)
					c.nodes[0].process.SetSkew(skew)
				}
				c.sleep(10 * time.Second)
				for _, n := range c.nodes[:2] {
					c.takeLead(n, c.nodes[:2]...)
					c.checkBounds(n, min(max(-skew, 0), delay)) // Only a slow clock leaves any doubt.
				}
				c.slowSender = ""
				c.sleep(3 * time.Second)
				c.checkBounds(c.settle(c.nodes...), 0)
			})
		})
	}
}
