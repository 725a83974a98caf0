package raftgroup_test

import (
	"context"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/metadata/witness"
)

// In a history that this replica has lost, the entry may have been committed, and the change completed.
func TestAPanelCountsAsSoonAsItIsLogged(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader, before, after := c.settle(c.nodes...), []string{"a", "b", "c"}, []string{"d", "e", "f"}
		c.save(leader, 1, 10)
		first := witness.First(0, before, before)
		c.on(leader, func(ctx context.Context) {
			c.check(leader.host.ChangePanel(ctx, theGroup, first) == nil && leader.host.Quorum(theGroup).IsAmong(before), "there is no first panel")
		})
		c.isolate(leader)
		c.on(leader, func(ctx context.Context) {
			c.check(leader.host.ChangePanel(ctx, theGroup, witness.Enter(first, 0, after)) != nil, "it has committed alone")
			quorum := leader.host.Quorum(theGroup)
			c.check(!quorum.IsAmong(before) && !quorum.IsAmong(after) && quorum.IsAmong(slices.Concat(before, after)), "the quorum is %v", quorum)
		})
	})
}
