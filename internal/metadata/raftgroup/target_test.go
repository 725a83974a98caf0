package raftgroup_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// reconcileTo has whoever leads take steps until these are the members.
func (c *cluster) reconcileTo(members ...*node) {
	var ids []uint64
	for _, n := range members {
		ids = append(ids, n.id)
	}
	c.until("the end of a move", func() (arrived bool) {
		if at := slices.IndexFunc(c.nodes, (*node).leads); at >= 0 {
			leader := c.nodes[at]
			c.on(leader, func(ctx context.Context) {
				arrived, _ = leader.host.Reconcile(ctx, theGroup, raftgroup.TargetConfig{Term: leader.status().Term, Members: ids})
			})
		}
		return arrived
	})
}

func TestPowerCutAfterAMoveNeedsNobodyWhoHasLeft(t *testing.T) {
	play(t, 3, func(c *cluster) {
		c.segmentBytes = 1 << 20 // No checkpoint helps.
		c.newNode()
		c.reconcileTo(c.nodes[1:]...)
		for _, n := range c.nodes {
			c.crash(n)
		}
		for _, n := range c.nodes[1:] {
			c.start(n)
		}
		c.save(c.settle(c.nodes[1:]...), 1, 0)
	})
}

// The first never hears of its removal. The disks of its two old peers have since
// been replaced, so nothing on them says that they have left.
func TestWipedFormerMembersDoNotReviveTheOldGroup(t *testing.T) {
	play(t, 3, func(c *cluster) {
		founders := slices.Clone(c.nodes)
		c.crash(founders[0])
		heirs := []*node{c.newNode(), c.newNode(), c.newNode()}
		c.reconcileTo(heirs...)
		c.save(c.settle(heirs...), 1, 0)
		for _, n := range founders[1:] {
			c.crash(n)
			c.wipe(n)
			n.mayVote = func(uint32) bool { return false }
			c.start(n)
		}
		c.start(founders[0])
		c.refuse(founders...)
	})
}

// The same, but one of the old peers is back with a disk from before the move. It
// knows that it has left, so the other's empty disk is the group's only stale one.
func TestFormerMemberWithAnOldDiskDoesNotReviveTheOldGroup(t *testing.T) {
	play(t, 3, func(c *cluster) {
		sleeper, former, wiped := c.nodes[0], c.nodes[1], c.nodes[2]
		c.crash(sleeper)
		restore := c.backUp(former)
		heirs := []*node{c.newNode(), c.newNode(), c.newNode()}
		c.reconcileTo(heirs...)
		c.save(c.settle(heirs...), 1, 0)
		c.crash(former)
		c.crash(wiped)
		restore()
		c.wipe(wiped)
		former.mayVote = func(uint32) bool { return false }
		for _, n := range c.without(heirs...) {
			c.start(n)
		}
		c.refuse(sleeper, former, wiped)
	})
}

// A leader that has heard from no follower yet needs no new election when they restart.
// So it is not enough that a former member gives no vote: its answers must not count.
func TestFormerMemberIsNoQuorumForALeaderThatSlept(t *testing.T) {
	play(t, 3, func(c *cluster) {
		founders := slices.Clone(c.nodes)
		old := c.settle(founders...)
		sleeper := c.without(old)[0]
		former, wiped := old, c.without(old, sleeper)[0]
		c.on(old, func(context.Context) { old.host.TransferLeadership(theGroup, sleeper.id) })
		for sleeper.status().Leader != sleeper.id {
			c.sleep(10 * time.Microsecond)
		}
		c.isolate(sleeper)
		sleeper.process.Pause()
		c.sleep(3 * time.Second)
		heirs := []*node{c.newNode(), c.newNode(), c.newNode()}
		c.reconcileTo(heirs...)
		c.save(c.settle(heirs...), 1, 0)
		former.mayVote = func(uint32) bool { return false }
		for _, n := range []*node{former, wiped} {
			c.crash(n)
			c.wipe(n)
			c.start(n)
		}
		c.network.Heal()
		sleeper.process.Resume()
		c.refuse(founders...)
	})
}

func TestTargetConfigFromAnEarlierTermChangesNothing(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.on(leader, func(ctx context.Context) {
			_, err := leader.host.Reconcile(ctx, theGroup, raftgroup.TargetConfig{Term: leader.status().Term - 1, Members: []uint64{1, 2, 3, 4}})
			c.check(err != nil && len(leader.status().Learners) == 0, "it was followed: %v", err)
		})
	})
}
