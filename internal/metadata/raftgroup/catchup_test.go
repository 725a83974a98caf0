package raftgroup_test

import (
	"context"
	"slices"
	"testing"
	"time"
)

func TestALeaderNamesAFollowerForWhichItCannotKeepEnoughLog(t *testing.T) {
	if _, err := playSeed(1, 3, func(c *cluster) {
		c.catchUpBytes = 1 << 10
		for _, n := range c.nodes {
			c.crash(n)
			c.start(n)
		}
		leader := c.settle(c.nodes...)
		c.save(leader, 64, 256<<10)
		follower := c.without(leader)[0]
		c.network.Conditions.ShortestDelay, c.network.Conditions.LongestDelay = 5*time.Millisecond, 10*time.Millisecond
		c.crash(follower)
		c.wipe(follower)
		c.start(follower)
		c.until("the leader to say so", func() bool {
			_, _ = c.propose(leader, 64<<10)
			return slices.Contains(leader.status().Outrun, follower.id)
		})
		c.check(len(c.settle(c.nodes...).status().Outrun) == 0, "it still says so without the load")
	}); err != nil {
		t.Fatal(err)
	}
}

// A snapshot is taken only when its turn has come, so it needs none of the log from before.
func TestASnapshotThatWaitsForItsTurnKeepsNoLog(t *testing.T) {
	play(t, 3, func(c *cluster) {
		follower := fallBehind(c)
		var releases []func()
		for _, n := range c.without(follower) {
			c.on(n, func(context.Context) { releases = append(releases, n.host.TakeSendingTurns()) })
		}
		c.network.Heal()
		c.until("a snapshot to wait", func() (waits bool) {
			for _, n := range c.without(follower) {
				c.on(n, func(context.Context) {
					hasSnapshot, times := n.host.LogToKeep(theGroup)
					c.check(times == 1, "node %d keeps %d times the usual log", n.id, times)
					waits = waits || hasSnapshot
				})
			}
			return waits
		})
		for i, n := range c.without(follower) {
			c.on(n, func(context.Context) { releases[i]() })
		}
		c.converge(c.nodes...)
	})
}

// The absent one misses 3.6 MB. If it has led, its successor has never heard how far it had come.
func TestALeaderKeepsMoreLogForAFollowerThatIsAbsentButNotWithoutBound(t *testing.T) {
	for _, story := range []struct {
		times            int64
		before           time.Duration
		led, bySnapshots bool
	}{{4 << 10, 0, false, false}, {4 << 10, 0, true, false}, {1 << 10, 0, false, true}, {4 << 10, 2 * time.Minute, false, true}} {
		if _, err := playSeed(1, 3, func(c *cluster) {
			c.retainForAbsent = story.times
			for _, n := range c.nodes {
				c.crash(n)
				c.start(n)
			}
			absent := c.settle(c.nodes...)
			if !story.led {
				absent = c.without(absent)[0]
			}
			c.isolate(absent)
			leader := c.settle(c.without(absent)...)
			c.sleep(story.before)
			for range 12 {
				c.save(leader, 1, 300<<10)
				c.sleep(time.Second) // For its checkpoint.
			}
			c.network.Heal()
			c.converge(c.nodes...)
			c.check(absent.machines > 1 == story.bySnapshots, "%+v: it has had %d machines", story, absent.machines)
		}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestASnapshotForAFollowerThatHasFallenSilentTakesNoTurn(t *testing.T) {
	play(t, 3, func(c *cluster) {
		follower := fallBehind(c)
		leader := c.settle(c.without(follower)...)
		var release func()
		hasSnapshot := func() (has bool) {
			c.on(leader, func(context.Context) { has, _ = leader.host.LogToKeep(theGroup) })
			return has
		}
		c.on(leader, func(context.Context) { release = leader.host.TakeSendingTurns() })
		c.network.Heal()
		c.until("a snapshot to wait", hasSnapshot)
		follower.process.Pause()
		c.sleep(3 * time.Second)
		c.on(leader, func(context.Context) { release() })
		c.sleep(time.Second)
		c.check(!hasSnapshot(), "it is being sent")
		follower.process.Resume()
		c.converge(c.nodes...)
	})
}
