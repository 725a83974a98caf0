package raftgroup_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// Whatever keeps a follower from taking over, each attempt costs the group a second.
func TestAFollowerThatFailsToTakeOverIsLeftAlone(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		follower, attempts := c.without(leader)[0], 0
		c.overhear = func(_ string, e *raftgroup.Envelope) bool {
			return slices.ContainsFunc(e.Messages, func(m *raftgroup.Message) bool { return m.Type == int32(raftpb.MsgTimeoutNow) })
		}
		for range 30 {
			if c.sleep(time.Second); slices.Contains(leader.status().FitToLead, follower.id) {
				c.on(leader, func(context.Context) { leader.host.TransferLeadership(theGroup, follower.id) })
				attempts++
			}
		}
		c.check(attempts == 3, "it was tried %d times in half a minute", attempts)
	})
}

func TestAFollowerThatMissesTheWordToTakeOverIsToldAgain(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		follower := c.without(leader)[0]
		c.sleep(time.Second)
		c.overhear = func(_ string, e *raftgroup.Envelope) (lost bool) {
			if lost = slices.ContainsFunc(e.Messages, func(m *raftgroup.Message) bool { return m.Type == int32(raftpb.MsgTimeoutNow) }); lost {
				c.overhear = nil
			}
			return lost
		}
		c.on(leader, func(context.Context) { leader.host.TransferLeadership(theGroup, follower.id) })
		c.sleep(300 * time.Millisecond)
		c.check(follower.leads(), "the transfer has not ended")
	})
}

// The learner has an entry that the others lack, but has not heard that its promotion committed. They need its vote.
func TestAGroupElectsThoughItsNewestVoterTakesItselfForALearner(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		others, learner := c.without(leader), c.newNode()
		c.change([]*node{leader}, raftgroup.AddLearner, learner)
		c.settle(c.nodes...)
		c.sleep(time.Second)
		before := leader.status().Committed
		c.overhear = func(to string, e *raftgroup.Envelope) (lost bool) {
			for _, m := range e.Messages {
				if to == address(learner.id) && m.Group == theGroup && (m.Type == int32(raftpb.MsgApp) || m.Type == int32(raftpb.MsgHeartbeat)) {
					m.Commit = min(m.Commit, before) // As if the entries had left before the commit.
				}
			}
			return false
		}
		c.change([]*node{leader}, raftgroup.Promote, learner)
		c.sleep(time.Second)
		for _, n := range others {
			c.cut(leader, n)
		}
		c.on(leader, func(context.Context) {
			leader.host.ProposeAll([]raftgroup.Proposal{{Group: theGroup, Command: []byte("last"), Done: func(any, error) {}}})
		})
		c.sleep(100 * time.Millisecond)
		c.crash(leader)
		c.overhear = nil
		c.check(len(learner.status().Learners) == 1, "the learner knows of its promotion")
		c.save(c.settle(append(others, learner)...), 1, 0)
	})
}

func TestAFollowerThatHasMissedMuchIsFitToLeadOnlyOnceItHasAppliedThat(t *testing.T) {
	play(t, 3, func(c *cluster) {
		c.segmentBytes = 1 << 20 // The leader keeps its log.
		for _, n := range c.nodes {
			c.settle(c.nodes...)
			c.crash(n)
			c.start(n)
		}
		leader := c.settle(c.nodes...)
		follower := c.without(leader)[0]
		c.isolate(follower)
		c.save(leader, 600, 0)
		c.network.Heal()
		for began := c.director.Elapsed(); !slices.Contains(leader.status().FitToLead, follower.id); c.sleep(time.Millisecond) {
			c.check(c.director.Elapsed()-began < timeout, "it is never fit")
		}
		c.check(follower.status().Applied == leader.status().Applied, "it is fit with %d entries applied", follower.status().Applied)
	})
}
