package raftgroup_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// firstOf returns the group's first message of a kind in an envelope, or nil.
func firstOf(kind raftpb.MessageType, e *raftgroup.Envelope) *raftgroup.Message {
	if at := slices.IndexFunc(e.Messages, func(m *raftgroup.Message) bool { return m.Group == theGroup && m.Type == int32(kind) }); at >= 0 {
		return e.Messages[at]
	}
	return nil
}

func TestAnIdleFollowerGetsFewHeartbeatsUnlessItIsSilent(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		idle, silent := address(c.without(leader)[0].id), address(c.without(leader)[1].id)
		beats := map[string]int{}
		c.overhear = func(to string, e *raftgroup.Envelope) bool {
			if firstOf(raftpb.MsgHeartbeat, e) != nil {
				beats[to]++
			}
			return to == silent
		}
		c.sleep(30 * time.Second)
		c.check(beats[idle] >= 100 && beats[idle] <= 102, "the idle follower got %d heartbeats in 300 ticks", beats[idle])
		c.check(beats[silent] >= 295, "the silent one got %d", beats[silent])
	})
}

func TestALostAppendIsRepeatedAtTheNextTick(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		for range 10 {
			c.sleep(c.world.Between(0, time.Second))
			began := c.world.Elapsed()
			c.overhear = func(string, *raftgroup.Envelope) bool { return c.world.Elapsed() == began }
			c.save(leader, 1, 0)
			c.check(c.world.Elapsed()-began < 150*time.Millisecond, "the commit took %v", c.world.Elapsed()-began)
		}
	})
}

// A new voter that has not heard of its promotion would not take the lead when it is handed over.
func TestFollowersHearOfACommitAtTheNextTick(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		for range 10 {
			c.sleep(c.world.Between(0, time.Second))
			c.save(leader, 1, 0)
			c.sleep(110 * time.Millisecond)
			for _, n := range c.nodes {
				c.check(n.status().Committed == leader.status().Committed, "node %d has not heard of the commit", n.id)
			}
		}
	})
}

func TestAReadAsksOnlyAQuorum(t *testing.T) {
	play(t, 5, func(c *cluster) {
		const reads = 200
		leader, asked := c.settle(c.nodes...), 0
		c.overhear = func(_ string, e *raftgroup.Envelope) bool {
			if firstOf(raftpb.MsgHeartbeat, e).GetReads() > 0 {
				asked++
			}
			return false
		}
		for range reads {
			_, err := c.read(leader)
			c.must(err)
		}
		c.check(asked >= 2*reads && asked < 2*reads+reads/4, "%d reads asked %d followers", reads, asked)
	})
}

func TestAFollowerThatStallsCostsReadersLittle(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		read := func() {
			c.sleep(c.world.Between(0, 3*time.Millisecond))
			began := c.world.Elapsed()
			_, err := c.read(leader)
			c.must(err)
			c.check(c.world.Elapsed()-began < 5*time.Millisecond, "a read took %v", c.world.Elapsed()-began)
		}
		for round := range 20 { // Each stalls just as it has become the only one that is asked.
			stalled := c.without(leader)[round%2]
			stalled.process.Pause()
			task.All(c.director, read, read, read)
			stalled.process.Resume()
			c.sleep(50 * time.Millisecond)
		}
	})
}
