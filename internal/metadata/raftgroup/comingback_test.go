package raftgroup_test

import (
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// loseWrites saves commands on a bare majority and kills it, but for one member
// that comes back without them. The nodes that are up are then a majority too.
func loseWrites(c *cluster, replaceDisk func(n *node) (replace func())) (dead, up []*node) {
	leader := c.settle(c.nodes...)
	c.save(leader, 3, 0)
	others, half := c.without(leader), len(c.nodes)/2
	forgetful, lagging := others[0], others[half:]
	replace := replaceDisk(forgetful)
	for _, n := range lagging {
		c.isolate(n)
	}
	c.save(leader, 3, 0)
	for _, n := range c.without(lagging...) {
		c.crash(n)
	}
	replace()
	c.start(forgetful)
	c.network.Heal()
	up = append([]*node{forgetful}, lagging...)
	return c.without(up...), up
}

func waitsForTheDead(c *cluster, dead, up []*node, explanation string) {
	c.refuse(up...)
	waiting := up[1].status().Waiting
	c.check(strings.Contains(waiting, explanation) && strings.Contains(waiting, "does not answer"), "the status says %q", waiting)
	for _, n := range dead {
		c.start(n)
	}
	c.converge(c.nodes...)
}

func TestOldDiskAndDeadPeer(t *testing.T) {
	play(t, 3, func(c *cluster) {
		dead, up := loseWrites(c, c.backUp)
		waitsForTheDead(c, dead, up, "has restarted")
	})
}

func TestOldDiskAndTwoDeadPeersOfFive(t *testing.T) {
	play(t, 5, func(c *cluster) {
		dead, up := loseWrites(c, c.backUp)
		waitsForTheDead(c, dead, up, "has restarted")
	})
}

func TestEmptyDiskAndDeadPeer(t *testing.T) {
	play(t, 3, func(c *cluster) {
		dead, up := loseWrites(c, func(n *node) func() { return func() { c.wipe(n) } })
		waitsForTheDead(c, dead, up, "has a new disk")
	})
}

// The old leader wakes to a follower that has forgotten the successor. It has
// not heard that follower in its term, so the new incarnation does not even surprise it.
func TestOldDiskAndPausedOldLeader(t *testing.T) {
	play(t, 3, func(c *cluster) {
		successor := c.settle(c.nodes...)
		old, forgetful := c.without(successor)[0], c.without(successor)[1]
		c.isolate(forgetful)
		c.transfer(successor, old)
		c.save(old, 1, 0)
		restore := c.backUp(forgetful)
		old.process.Pause()
		c.network.Heal()
		c.isolate(old)
		c.save(c.settle(successor, forgetful), 3, 0)

		c.crash(forgetful)
		restore()
		c.start(forgetful)
		c.network.Heal()
		c.isolate(successor)
		old.process.Resume()
		c.check(old.leads(), "the old leader should still believe in itself")
		task.All(c.director, func() { c.refuse(old) }, func() {
			_, err := c.propose(old, 0)
			c.check(err != nil, "the old leader committed")
		})
		c.network.Heal()
		c.converge(c.nodes...)
	})
}

func TestLeaderForgetsWhatARestartedFollowerHad(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		follower := c.without(leader)[0]
		restore := c.backUp(follower)
		c.save(leader, 5, 0)
		c.settle(c.nodes...)
		c.crash(follower)
		restore()
		c.start(follower)
		c.converge(c.nodes...)
	})
}

func TestEmptyDiskCatchesUpAndThenCounts(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.save(leader, 5, 0)
		c.crash(leader)
		c.wipe(leader)
		c.start(leader)
		c.settle(c.nodes...)
		others := c.without(leader)
		c.crash(others[0])
		c.save(c.settle(leader, others[1]), 1, 0)
		c.converge(leader, others[1])
	})
}

func TestWholeClusterComesBackFromAPowerCut(t *testing.T) {
	play(t, 3, func(c *cluster) {
		for range 3 {
			c.save(c.settle(c.nodes...), 30, 100)
			for _, n := range c.nodes {
				c.crash(n)
			}
			for _, n := range c.nodes {
				c.start(n)
				c.check(n.status().RecoveryState == raftgroup.Unconfirmed, "node %d came back %v", n.id, n.status().RecoveryState)
			}
		}
		c.converge(c.nodes...)
	})
}

func TestFourOfFiveComeBackWithoutTheFifth(t *testing.T) {
	play(t, 5, func(c *cluster) {
		c.save(c.settle(c.nodes...), 5, 0)
		for _, n := range c.nodes {
			c.crash(n)
		}
		for _, n := range c.nodes[:3] {
			c.start(n)
		}
		c.refuse(c.nodes[:3]...)
		c.start(c.nodes[3])
		c.converge(c.nodes[:4]...)
	})
}

func TestGroupOfOneComesBack(t *testing.T) {
	play(t, 1, func(c *cluster) {
		only := c.nodes[0]
		c.save(only, 5, 0)
		c.crash(only)
		c.start(only)
		c.until("a read", func() bool {
			_, err := c.read(only)
			return err == nil
		})
	})
}

// The commit index on disk lags, and a group of one has no round to wait for.
func TestGroupOfOneDoesNotReadBeforeItHasCommitted(t *testing.T) {
	play(t, 1, func(c *cluster) {
		only := c.nodes[0]
		c.save(only, 5, 0)
		c.crash(only)
		only.disk.ShortestSync, only.disk.LongestSync = 200*time.Millisecond, 200*time.Millisecond
		c.start(only)
		c.until("an election", func() bool { return only.status().Leader == only.id })
		_, err := c.read(only)
		c.must(err)
	})
}
