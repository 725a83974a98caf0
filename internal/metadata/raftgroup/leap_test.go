package raftgroup_test

import (
	"fmt"
	"testing"
	"time"
)

// No third clock says whether the follower's have jumped, or the leader's have stood still.
func TestAFollowerWhoseClocksLeapDoesNotMoveTheTimeWhileANodeIsDown(t *testing.T) {
	for _, leap := range []time.Duration{300 * time.Millisecond, 5 * time.Second, 1000 * time.Hour} {
		t.Run(fmt.Sprint(leap), func(t *testing.T) {
			play(t, 3, func(c *cluster) {
				leader := c.settle(c.nodes...)
				c.sleep(time.Second)
				c.crash(c.without(leader)[0])
				for range 3 {
					c.without(leader)[1].process.Leap(leap)
					c.sleep(c.world.Between(3*time.Second, 4*time.Second))
					c.checkTime(leader, 0)
				}
			})
		})
	}
}

func TestALeaderWhoseClocksLeapDoesNotMoveTheTime(t *testing.T) {
	for down := range 2 {
		t.Run(fmt.Sprint(down, " down"), func(t *testing.T) {
			play(t, 3, func(c *cluster) {
				leader := c.settle(c.nodes...)
				c.sleep(time.Second)
				for _, n := range c.without(leader)[:down] {
					c.crash(n)
				}
				leader.process.Leap(time.Hour)
				c.checkTime(leader, 0)
				c.sleep(5 * time.Second)
				c.checkTime(leader, 0)
			})
		})
	}
}

func TestALeadersShortLeapDoesNotMoveTheTime(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.sleep(time.Second)
		leader.process.Leap(350 * time.Millisecond)
		c.checkTime(leader, 0)
	})
}

// Each node leaps or is paused, as a leader or a follower, in touch or cut off. Its clock is then set right.
func TestLeapsAndPausesInTurnDoNotMoveTheTime(t *testing.T) {
	for _, shape := range []struct{ nodes, down int }{{3, 0}, {3, 1}, {5, 0}, {5, 2}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			play(t, shape.nodes, func(c *cluster) {
				for _, n := range c.nodes { // So that each has heard all.
					c.takeLead(n, c.without(n)...)
					c.sleep(time.Second)
				}
				for _, n := range c.nodes[:shape.down] {
					c.crash(n)
				}
				live := c.nodes[shape.down:]
				for turn := range 16 {
					n := live[turn%len(live)]
					leap := []time.Duration{600 * time.Millisecond, 3 * time.Second, 1000 * time.Hour}[turn%7%3]
					if c.takeLead(live[turn/2%len(live)], live...); turn%3 == 0 {
						c.isolate(n)
					}
					if turn%5 == 0 {
						n.process.Pause()
						c.sleep(3 * time.Second)
						n.process.Resume()
					} else {
						n.process.Leap(leap)
					}
					c.sleep(c.world.Between(0, 3*time.Second))
					c.network.Heal()
					c.sleep(3 * time.Second)
					c.takeLead(n, live...)
					c.sleep(3 * time.Second)
					c.checkTime(n, 0)
					n.process.SetSkew(0)
					c.sleep(time.Second)
				}
			})
		})
	}
}

// Followers do not talk to each other, so the new leader has no earlier round trip to compare with.
func TestALeapAsTheLeaderDiesDoesNotMoveTheTime(t *testing.T) {
	play(t, 3, func(c *cluster) {
		old := c.settle(c.nodes...)
		leaper, other := c.without(old)[0], c.without(old)[1]
		c.crash(leaper)
		c.start(leaper)
		c.takeLead(old, c.nodes...)
		c.sleep(5 * time.Second)
		c.crash(old)
		leaper.process.Leap(time.Hour)
		c.takeLead(leaper, other)
		c.sleep(5 * time.Second)
		c.checkTime(leaper, 0)
	})
}
