package raftgroup_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// keepBusy has a leader's followers hear from it all the time, for longer than a host remembers.
func (c *cluster) keepBusy(leader *node) {
	leader.process.Go(func() {
		for task.Sleep(context.Background(), leader.process, 20*time.Millisecond) {
			_, _ = leader.host.Propose(context.Background(), theGroup, nil)
		}
	})
	c.sleep(c.world.Between(11*time.Second, 12*time.Second))
}

func (c *cluster) timeToSuccessor(leader *node) time.Duration {
	began := c.world.Elapsed()
	c.until("a successor", func() bool { return slices.ContainsFunc(c.without(leader), (*node).leads) })
	return c.world.Elapsed() - began
}

func TestAKilledLeaderIsReplacedAtOnce(t *testing.T) {
	play(t, 5, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.sleep(c.world.Between(0, time.Second))
		leader.process.Kill()
		took := c.timeToSuccessor(leader)
		c.check(took < 250*time.Millisecond, "it took %v", took)
	})
}

func TestABusyLeaderThatFreezesIsReplacedSoon(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.keepBusy(leader)
		leader.process.Pause()
		took := c.timeToSuccessor(leader)
		c.check(took < 750*time.Millisecond, "it took %v", took)
	})
}

func TestALeaderThatOftenStallsIsGivenMoreTime(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.keepBusy(leader)
		term := leader.status().Term
		for _, stall := range []time.Duration{350, 600, 850, 850, 850} {
			leader.process.Pause()
			c.sleep(stall * time.Millisecond)
			leader.process.Resume()
			c.sleep(c.world.Between(time.Second, 3*time.Second))
			c.check(leader.leads() && leader.status().Term == term, "a stall of %d ms ended its term", stall)
		}
	})
}

func TestOneFollowersSuspicionDeposesNobody(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.keepBusy(leader)
		term := leader.status().Term
		c.cut(leader, c.without(leader)[0])
		c.sleep(10 * time.Second)
		c.check(leader.leads() && leader.status().Term == term, "the leader lost its term")
	})
}
