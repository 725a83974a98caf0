package raftgroup_test

import (
	"context"
	"testing"
	"time"
)

// The new leader has heard one peer since it restarted, whose clock is wrong, and nothing
// was committed meanwhile. But that peer led, and could tell the time.
func TestALeaderPassesTheTimeOn(t *testing.T) {
	play(t, 3, func(c *cluster) {
		wrong := c.settle(c.nodes...)
		leader, unheard := c.without(wrong)[0], c.without(wrong)[1]
		c.save(wrong, 1, 0)
		wrong.process.SetSkew(-time.Hour)
		c.cut(leader, unheard)
		c.crash(leader)
		c.sleep(time.Minute)
		c.start(leader)
		c.settle(c.nodes...)
		c.crash(unheard)
		c.until("a change of leader", func() bool {
			c.on(wrong, func(context.Context) { wrong.host.TransferLeadership(theGroup, leader.id) })
			return leader.leads()
		})
		c.checkTime(leader, 0)
		c.sleep(time.Minute)
		c.checkTime(leader, 0)
	})
}

// At no moment is more than one clock wrong.
func TestADeadNodesWrongClockHelpsNoOtherToMoveTheTime(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		dead, later := c.without(leader)[0], c.without(leader)[1]
		dead.process.SetSkew(365 * 24 * time.Hour)
		c.sleep(5 * time.Second)
		c.crash(dead)
		c.sleep(time.Minute)
		later.process.SetSkew(24 * time.Hour)
		c.sleep(10 * time.Second)
		c.checkTime(leader, 0)
	})
}
