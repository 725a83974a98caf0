package raftgroup_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// The library hands a replica only a few MiB at a time. One that rested after each such
// run would fall behind a busy leader without end, and keep all of that log in memory.
func TestFollowersKeepUpWithABusyLeader(t *testing.T) {
	_, err := playSeed(1, 3, func(c *cluster) {
		c.segmentBytes = 0
		for _, n := range c.nodes {
			c.crash(n)
			c.start(n)
		}
		leader := c.settle(c.nodes...)
		began := c.world.Elapsed()
		c.save(leader, 200, 256<<10)
		ended := c.world.Elapsed()
		c.settle(c.nodes...)
		lag := c.world.Elapsed() - ended
		c.check(lag < 500*time.Millisecond, "the followers were %v of simulated time behind, after %v of load", lag, ended-began)
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAReplicaWhoseStoreHangsStopsGatheringEntries(t *testing.T) {
	play(t, 3, func(c *cluster) {
		hung, hangs := c.settle(c.nodes...), true
		c.beforeApply = func() {
			for hangs {
				task.Sleep(context.Background(), hung.process, time.Second)
			}
		}
		_, _ = c.propose(hung, 0)
		c.until("another leader", func() bool { return hung.status().Leader != hung.id && hung.status().Leader != 0 })
		leader := c.nodes[hung.status().Leader-1]
		c.sleep(35 * time.Second)

		before := hung.status().Committed
		c.save(leader, 20, 1<<10)
		c.sleep(time.Second)
		c.check(hung.status().Committed == before, "it has taken %d more entries that it cannot apply", hung.status().Committed-before)

		hangs = false
		c.converge(c.nodes...)
	})
}

// starve has each command take a node some time.
func (c *cluster) starve(n *node, cost *time.Duration) {
	c.adapt = func(other *node, config *raftgroup.Config) {
		if newMachine := config.NewMachine; other == n {
			config.NewMachine = func(group uint32, state kv.Reader) raftgroup.Machine {
				return starved{newMachine(group, state), n.process, cost}
			}
		}
	}
	c.crash(n)
	c.start(n)
}

type starved struct {
	raftgroup.Machine
	rt   task.Runtime
	cost *time.Duration
}

func (s starved) Apply(w kv.Writer, index uint64, now time.Time, command []byte) any {
	task.Sleep(context.Background(), s.rt, *s.cost)
	return s.Machine.Apply(w, index, now, command)
}

func TestAFollowerThatDoesNotApplyIsSeenAndWaitedFor(t *testing.T) {
	play(t, 3, func(c *cluster) {
		var cost time.Duration
		follower := c.without(c.settle(c.nodes...))[0]
		c.starve(follower, &cost)
		leader := c.settle(c.nodes...)
		awaited := func() time.Duration {
			began := c.world.Elapsed()
			leader.host.AwaitFollowers(context.Background(), theGroup)
			return c.world.Elapsed() - began
		}
		c.until("the follower to be fit", func() bool { return slices.Contains(leader.status().FitToLead, follower.id) })
		c.on(leader, func(context.Context) { c.check(awaited() == 0, "work waits for followers that do not lag") })

		cost = 100 * time.Millisecond
		c.save(leader, 80, 0)
		c.sleep(1200 * time.Millisecond)
		c.check(!slices.Contains(leader.status().FitToLead, follower.id), "it might be handed the lead")
		c.on(leader, func(context.Context) {
			waited := awaited()
			c.check(time.Second <= waited && waited < 2*time.Second, "work has waited for %v", waited)
		})
		c.until("it to be behind", func() bool { return !slices.Contains(leader.status().CaughtUp, follower.id) })
		c.check(follower.status().Applied < leader.status().Committed, "it was not behind")
		c.converge(c.nodes...)
	})
}
