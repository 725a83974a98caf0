package raftgroup_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
)

// In these tests all nodes run, and at no moment is more than one clock wrong.

func TestAClockThatWasJustCorrectedNoLongerCounts(t *testing.T) {
	knownbug.Open(t, "corrected-clock-still-counts")
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		first, second := c.without(leader)[0], c.without(leader)[1]
		first.process.SetSkew(1000 * time.Hour)
		c.sleep(5 * time.Second)
		c.checkTime(leader, 0)
		first.process.SetSkew(0)
		c.sleep(time.Second) // The leader hears the corrected clock at least three times.
		second.process.SetSkew(1000 * time.Hour)
		c.sleep(400 * time.Millisecond)
		c.checkTime(leader, 0)
	})
}

// Followers do not talk to each other, unless one of them leads another group.
func TestAClockThatWasCorrectedLongAgoNoLongerCounts(t *testing.T) {
	knownbug.Open(t, "corrected-clock-still-counts")
	play(t, 3, func(c *cluster) {
		lead := func(to *node) {
			for _, group := range []uint32{theGroup, theGroup + 1} {
				c.until("a change of leader", func() bool {
					for _, n := range c.nodes {
						c.on(n, func(context.Context) { n.host.TransferLeadership(group, to.id) })
					}
					_, leading := to.host.Leading(group)
					return leading
				})
			}
		}
		old, next, corrected := c.nodes[0], c.nodes[1], c.nodes[2]
		corrected.process.SetSkew(time.Minute)
		lead(next)
		lead(old)
		c.sleep(time.Second)
		corrected.process.SetSkew(0)
		c.sleep(2 * time.Minute)
		old.process.SetSkew(time.Hour)
		c.sleep(5 * time.Second)
		c.checkTime(old, 0)
		lead(next)
		c.checkTime(next, 0)
	})
}
