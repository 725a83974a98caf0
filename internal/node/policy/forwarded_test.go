package policy_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// Each group has one replica. The node that forwards is cut off from the root group's, but not from the shard's.
func TestARemovedNodeGetsNothingThroughAMetaNodeThatMissedItsRemoval(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Repackers: 2}, func(c *rig.Cluster) {
		holder := func(group uint32) *roster.Node {
			return c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[group].Replicas[0])
		}
		root, leader, forwarder := holder(roster.RootGroup), holder(1), holder(2)
		c.Check(root.Id != forwarder.Id && leader.Id != forwarder.Id && root.Id != leader.Id, "the groups share nodes")
		thief := stealing(c, "repacker-2")
		answered := func(query *catalog.Query) (bool, error) {
			request, response := &meta.AskRequest{Shard: 1, Queries: []*catalog.Query{query}, ForwardTo: leader.Id}, &meta.Response{}
			err := c.As(thief.Identity).Call(context.Background(), forwarder.Name, rpc.Route{Name: "meta.ask"}, request, response)
			return err == nil && response.Status == meta.Status_STATUS_ANSWERED, err
		}
		summary := catalog.SummaryQuery()
		ok, err := answered(summary)
		c.Check(ok, "a member's request was not forwarded: %v", err)
		_, err = answered(&catalog.Query{Kind: &catalog.Query_List{List: &catalog.List{}}})
		c.Check(rpc.ReasonOf(err) == rpc.Forbidden, "a repacker asked for a listing, and got: %v", err)

		c.CutPower(thief.Name)
		c.Overhear = func(from string, _, response rpc.Message) {
			if answer, ok := response.(*meta.Response); ok && from == forwarder.Name {
				answer.Roster = nil // It asks the meta nodes at random, and would in time get the leader's.
			}
		}
		c.Cut(forwarder.Name, root.Name)
		c.Cut(root.Name, forwarder.Name)
		for _, n := range c.Meta.Roster().Nodes {
			if n.Role != string(config.Meta) {
				c.Cut(forwarder.Name, n.Name)
			}
		}
		remove(c, thief.Name)
		c.Until("the leader to know", time.Minute, func() bool { return c.Assembled(leader.Name).Meta.Roster().WasRemoved(thief.Name) })
		c.Check(!c.Assembled(forwarder.Name).Meta.Roster().WasRemoved(thief.Name), "the other node knows too")
		ok, _ = answered(summary)
		c.Check(!ok, "a leader that knows of the removal has answered the removed node")
	})
}
