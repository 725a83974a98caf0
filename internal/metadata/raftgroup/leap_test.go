package raftgroup_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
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
	knownbug.Open(t, "leaping-leader-expires-files-early")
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
