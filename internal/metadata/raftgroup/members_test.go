package raftgroup_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/raftgroup"
)

func (c *cluster) tryChange(at *node, kind raftgroup.ChangeKind, id uint64) (err error) {
	host := at.host
	c.on(at, func(ctx context.Context) {
		err = host.ChangeMembers(ctx, theGroup, raftgroup.Change{Kind: kind, Node: id})
	})
	return err
}

// change keeps at it until one of the members has made the change.
func (c *cluster) change(members []*node, kind raftgroup.ChangeKind, n *node) {
	c.until("a change of members", func() bool {
		return slices.ContainsFunc(members, func(at *node) bool { return c.tryChange(at, kind, n.id) == nil })
	})
}

func (c *cluster) join(members []*node, n *node) []*node {
	c.change(members, raftgroup.AddLearner, n)
	members = append(slices.Clone(members), n)
	c.settle(members...)
	c.change(members, raftgroup.Promote, n)
	return members
}

func (c *cluster) leave(members []*node, n *node) []*node {
	c.change(members, raftgroup.Remove, n)
	return slices.DeleteFunc(slices.Clone(members), func(other *node) bool { return other == n })
}

func (c *cluster) drop(n *node) {
	c.on(n, func(context.Context) { n.host.Drop(theGroup) })
	c.until("the deletion of the replica", func() bool { return storedBytes(n.store) < 100 && storedBytes(n.store.Crash()) < 100 })
	c.sleep(100 * time.Millisecond) // The flush, if there was nothing large to delete.
}

func (c *cluster) newNode() *node {
	n := c.addNode()
	c.start(n)
	return n
}

func TestGroupGrowsFromOneAndShrinksToAnother(t *testing.T) {
	play(t, 1, func(c *cluster) {
		c.save(c.nodes[0], 5, 100)
		members := c.join(c.nodes[:1], c.newNode())
		members = c.join(members, c.newNode())
		c.converge(members...)
		for len(members) > 1 {
			leader := c.settle(members...)
			members = c.leave(members, leader)
			c.drop(leader)
			c.save(c.settle(members...), 1, 0)
		}
		c.converge(members...)
	})
}

func TestDroppedReplicaCanBeAddedAgain(t *testing.T) {
	play(t, 3, func(c *cluster) {
		c.save(c.settle(c.nodes...), 5, 100)
		n := c.nodes[0]
		members := c.leave(c.nodes, n)
		c.drop(n)
		c.join(members, n)
		c.converge(c.nodes...)
		c.crash(n)
		c.start(n)
		c.converge(c.nodes...)
	})
}

// A replica that never heard of its removal still knows the first three voters.
// The other two have been dropped, and would otherwise vote as empty ones.
func TestDroppedReplicasDoNotReviveTheOldGroup(t *testing.T) { playOldGroup(t, (*cluster).drop) }

func TestDropsUndoneByACrashDoNotReviveTheOldGroup(t *testing.T) {
	playOldGroup(t, func(c *cluster, n *node) {
		c.on(n, func(context.Context) { n.host.Drop(theGroup) })
		c.until("the deletion of the replica", func() bool { return storedBytes(n.store) < 100 })
	})
}

func playOldGroup(t *testing.T, drop func(*cluster, *node)) {
	play(t, 3, func(c *cluster) {
		founders := slices.Clone(c.nodes)
		forgotten := c.without(c.settle(founders...))[0]
		c.crash(forgotten)
		members := c.without(forgotten)
		c.change(members, raftgroup.Remove, forgotten)
		heir := c.newNode()
		members = c.join(members, heir)
		for _, n := range c.without(forgotten, heir) {
			members = c.leave(members, n)
			drop(c, n)
			c.crash(n)
			c.start(n)
		}
		c.save(c.settle(heir), 1, 0)
		c.start(forgotten)
		c.refuse(founders...)
	})
}

func TestImpossibleChangesAreRefused(t *testing.T) {
	play(t, 1, func(c *cluster) {
		only := c.nodes[0]
		for _, change := range []raftgroup.Change{{Kind: raftgroup.Promote, Node: 9}, {Kind: raftgroup.Remove, Node: 1}, {Kind: raftgroup.AddLearner}, {Node: 9}} {
			err := c.tryChange(only, change.Kind, change.Node)
			c.check(errors.Is(err, raftgroup.ErrBadChange), "%+v returned %v", change, err)
		}
		c.must(c.tryChange(only, raftgroup.AddLearner, only.id))
		c.check(slices.Equal(only.status().Voters, []uint64{only.id}), "adding a voter again demoted it")
	})
}
