package raftgroup_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/test/knownbug"
)

// The other group has the two fast clocks, and its leader is a follower here. This group's right clocks are a little apart.
func TestAGroupDoesNotTakeAnothersTime(t *testing.T) {
	play(t, 3, func(c *cluster) {
		const other = theGroup + 2
		leader := c.settle(c.nodes...)
		fast, right, outsider := c.without(leader)[0], c.without(leader)[1], c.addNode()
		for _, n := range []*node{fast, leader} {
			c.crash(n)
			c.must(c.open(n, map[uint32][]uint64{other: {leader.id, fast.id, outsider.id}}))
			c.settle(leader, fast, right)
		}
		c.must(c.open(outsider, map[uint32][]uint64{other: {leader.id, fast.id, outsider.id}}))
		c.takeLead(leader, fast, right)
		fast.process.SetSkew(time.Hour)
		outsider.process.SetSkew(time.Hour)
		right.process.SetSkew(-150 * time.Millisecond)
		c.sleep(5 * time.Second)
		c.takeLead(leader, fast, right)
		c.checkTime(leader, 0)
	})
}

func TestAMoveWaitsRatherThanGiveAGroupAMajorityOfWrongClocks(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			play(t, 3, func(c *cluster) {
				leader := c.settle(c.nodes...)
				wrong, lost, joining := c.without(leader)[0], c.without(leader)[1], c.newNode()
				wrong.process.SetSkew(skew)
				joining.process.SetSkew(skew)
				c.sleep(time.Second)
				c.crash(lost)
				for range 20 {
					c.on(leader, func(ctx context.Context) {
						_, _ = leader.host.Reconcile(ctx, theGroup, raftgroup.TargetConfig{Term: leader.status().Term, Members: []uint64{leader.id, wrong.id, joining.id}})
					})
					c.sleep(250 * time.Millisecond)
				}
				c.checkTime(leader, 0)
				joining.process.SetSkew(0)
				c.reconcileTo(leader, wrong, joining)
				c.checkTime(leader, 0)
			})
		})
	}
}

// The leader's counter gains in steps that no tick shows.
func TestAFastCounterDoesNotMoveTheTime(t *testing.T) {
	play(t, 3, func(c *cluster) { c.checkCreep(0) })
}

func TestAFastCounterDoesNotMoveTheTimeWhileANodeIsDown(t *testing.T) {
	knownbug.Open(t, "two-clocks-part-while-a-node-is-down")
	play(t, 3, func(c *cluster) { c.checkCreep(1) })
}

func (c *cluster) checkCreep(down int) {
	leader := c.settle(c.nodes...)
	c.sleep(time.Second)
	for _, n := range c.without(leader)[:down] {
		c.crash(n)
	}
	for range 40 {
		leader.process.Leap(25 * time.Millisecond)
		c.sleep(150 * time.Millisecond)
		c.checkTime(leader, 0)
	}
}

func TestShortLeapsDoNotAddUpWhileANodeIsDown(t *testing.T) {
	for _, leap := range []time.Duration{160 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(fmt.Sprint(leap), func(t *testing.T) {
			play(t, 3, func(c *cluster) {
				leader := c.settle(c.nodes...)
				c.sleep(time.Second)
				c.crash(c.without(leader)[0])
				c.sleep(3 * time.Second)
				for range 10 {
					leader.process.Leap(leap)
					c.checkTime(leader, 0)
					c.sleep(c.world.Between(0, time.Second))
				}
			})
		})
	}
}

// To the leader, this looks just like a leap of its follower's clocks.
func TestASuspensionIsNoticedThoughTheOnlyFollowerWasPaused(t *testing.T) {
	knownbug.Open(t, "two-clocks-part-while-a-node-is-down")
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		follower := c.without(leader)[1]
		c.sleep(time.Second)
		c.crash(c.without(leader)[0])
		c.sleep(3 * time.Second)
		resume := leader.process.Suspend()
		follower.process.Pause()
		c.sleep(time.Minute)
		resume()
		follower.process.Resume()
		c.sleep(5 * time.Second)
		c.checkTime(leader, 0)
	})
}
