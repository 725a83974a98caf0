package raftgroup_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

func TestFollowerNamesTheLeader(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		follower := c.without(leader)[0]
		_, proposeErr := c.propose(follower, 0)
		_, readErr := c.read(follower)
		_, peekErr := follower.host.Peek(theGroup)
		for _, err := range []error{proposeErr, readErr, peekErr} {
			var notLeader *raftgroup.NotLeaderError
			c.check(errors.As(err, &notLeader) && notLeader.Leader == leader.id, "the follower said: %v", err)
		}
	})
}

func TestViewDoesNotChange(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.save(leader, 2, 0)
		view, err := leader.host.Peek(theGroup)
		c.must(err)
		defer view.Close()
		c.check(view.Index == leader.status().Applied, "the view is at index %d", view.Index)
		c.save(leader, 2, 0)
		c.check(len(readList(view)) == 2, "the view holds %q", readList(view))
	})
}

func TestRunEndsWithItsContext(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.on(leader, func(context.Context) { leader.stop() })
		c.until("the end of Run", func() bool { return leader.ended })
		c.must(leader.err)
		_, err := c.propose(leader, 0)
		c.check(errors.As(err, new(*raftgroup.NotLeaderError)), "a stopped host said: %v", err)
	})
}

func TestLeaderWithAStalledDiskIsReplaced(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		leader.disk.ShortestSync, leader.disk.LongestSync = time.Hour, time.Hour
		_, err := c.propose(leader, 0)
		c.check(errors.Is(err, raftgroup.ErrUnknown), "the proposal returned %v", err)
		c.save(c.settle(c.without(leader)...), 1, 0)
	})
}

// checkTime commits a command, and compares the group's time with the true one.
func (c *cluster) checkTime(leader *node, ahead time.Duration) {
	c.save(leader, 1, 0)
	view, err := leader.host.Peek(theGroup)
	c.must(err)
	defer view.Close()
	off := view.Now.Sub(sim.Epoch().Add(c.world.Elapsed() + ahead))
	c.check(off.Abs() < 200*time.Millisecond, "the group's time is off by %v", off)
}

func TestOneClockCannotMoveTheTime(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		for _, n := range c.nodes {
			for _, skew := range []time.Duration{1000 * time.Hour, -1000 * time.Hour, 0} {
				n.process.SetSkew(skew)
				c.checkTime(leader, 0)
				c.sleep(3 * time.Second)
				c.checkTime(leader, 0)
			}
		}
	})
}

// The leader has not heard the third clock since it restarted, and the other two disagree.
func TestTimeGoesOnWithOneWrongClockAndOneUnheard(t *testing.T) {
	play(t, 3, func(c *cluster) {
		wrong := c.settle(c.nodes...)
		leader, unheard := c.without(wrong)[0], c.without(wrong)[1]
		c.cut(leader, unheard)
		c.crash(leader)
		c.start(leader)
		c.save(c.settle(c.nodes...), 1, 0)
		c.crash(unheard)
		c.until("a change of leader", func() bool {
			c.on(wrong, func(context.Context) { wrong.host.TransferLeadership(theGroup, leader.id) })
			return leader.leads()
		})
		for _, n := range []*node{wrong, leader} {
			for _, skew := range []time.Duration{-time.Hour, time.Hour, 0} {
				n.process.SetSkew(skew)
				c.sleep(5 * time.Second)
				c.checkTime(leader, 0)
			}
		}
	})
}

// What the third node sent during the pause arrives late, and is the last that is heard of it.
func TestMessagesThatWaitedOutAPauseDoNotSetAClockBack(t *testing.T) {
	play(t, 3, func(c *cluster) {
		lost := c.settle(c.nodes...)
		paused, wrong := c.without(lost)[0], c.without(lost)[1]
		paused.process.Pause()
		c.sleep(time.Second)
		c.isolate(lost)
		c.sleep(8 * time.Second)
		wrong.process.SetSkew(-time.Hour)
		paused.process.Resume()
		c.until("a change of leader", func() bool {
			c.on(wrong, func(context.Context) { wrong.host.TransferLeadership(theGroup, paused.id) })
			return paused.leads()
		})
		c.sleep(10 * time.Second)
		c.checkTime(paused, 0)
	})
}

func TestTimeFollowsAMajorityAndNeverFalls(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		for _, n := range c.without(leader) {
			n.process.SetSkew(time.Hour)
		}
		c.sleep(time.Second)
		c.checkTime(leader, time.Hour)
		reached := c.world.Elapsed() + time.Hour
		for _, n := range c.nodes {
			n.process.SetSkew(0)
		}
		c.sleep(5 * time.Second)
		c.checkTime(leader, reached-c.world.Elapsed())
	})
}
