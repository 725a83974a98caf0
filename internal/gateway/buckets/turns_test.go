package buckets_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// Each change sends all rules to every shard, whose queue has room for only a few such commands.
func TestLongChangesOfRulesDoNotOverflowTheShardsQueues(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		rules := make([]*entry.Rule, entry.MaxRules)
		for i := range rules {
			rules[i] = &entry.Rule{Prefix: fmt.Sprintf("%01000d", i), ColdAfter: int64(time.Hour)}
		}
		put := func(int) { c.Must(c.Buckets.Put(context.Background(), buckets.Call{Bucket: "logs"}, rules)) }
		put(0)
		task.Each(c.Runtime, 16, 16, put)
	})
}

func TestFewRequestsFetchTheRosterAtOnce(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const requests = 500
		answered, most := 0, 0
		c.Overhear = func(from string, request, _ rpc.Message) {
			if _, fetches := request.(*meta.RosterRequest); fetches && from == "gateway-1" {
				answered++
				most = max(most, answered)
				c.Sleep(100 * time.Millisecond)
				answered--
			}
		}
		task.Each(c.Runtime, requests, requests, func(int) { c.Must(c.Buckets.Find(context.Background(), "default")) })
		c.Check(most < 100, "%d answers were held at once", most)
	})
}

// The operator's requests about keys and nodes make these calls, and each answer may be a whole roster.
func TestFewOfTheOperatorsCallsHoldARosterAtOnce(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const requests = 500
		answered, most := 0, 0
		c.Overhear = func(from string, request, _ rpc.Message) {
			_, fetches := request.(*meta.RosterRequest)
			if proposal, proposes := request.(*meta.ProposeRequest); from == "gateway-1" && (fetches || proposes && proposal.Group == roster.RootGroup) {
				answered++
				most = max(most, answered)
				c.Sleep(100 * time.Millisecond)
				answered--
			}
		}
		task.Each(c.Runtime, requests, requests, func(int) {
			_, err := c.Meta.RefreshRoster(context.Background())
			c.Must(err)
			_, err = c.Meta.ChangeRoster(context.Background(), &roster.Command{Kind: &roster.Command_Moves{Moves: &roster.Moves{}}})
			c.Must(err)
		})
		c.Check(most < 200, "%d answers were held at once", most)
	})
}
