package buckets_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func TestRulesForABucketThatIsDeletedMeanwhileGoWithIt(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Buckets.Put(ctx, buckets.Call{Bucket: "brief"}, nil))
		proposals := 0
		c.Overhear = func(from string, request, _ rpc.Message) {
			if proposal, ok := request.(*meta.ProposeRequest); ok && proposal.Group == roster.RootGroup && from == "gateway-1" {
				if proposals++; proposals == 1 {
					c.Must(c.Buckets.Delete(ctx, buckets.Call{Bucket: "brief"}))
				}
			}
		}
		c.Must(c.Buckets.SetRules(ctx, buckets.Call{Bucket: "brief"}, someRule))
		c.Check(len(c.Meta.Roster().RuleSet.In("brief")) == 0, "the rules have outlived their bucket")
		err := c.Buckets.SetRules(ctx, buckets.Call{Bucket: "brief"}, someRule)
		c.Check(errors.Is(err, files.ErrNoSuchBucket) && proposals < 10, "%v, after %d proposals", err, proposals)
	})
}

// The deletion stalls once the root group has committed it, and before any shard has heard.
func TestANewBucketDoesNotInheritTheRulesOfADeletedOne(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(c.Buckets.Put(t.Context(), logs, []*entry.Rule{{Expiry: &entry.Expiry{Ttl: int64(time.Minute)}}}))
		c.Must(c.Append("default/a", []byte("x"))) // The gateway now has a slab open.
		c.Overhear = func(_ string, _, response rpc.Message) {
			if r, ok := response.(*meta.Response); ok && r.Receipt != nil {
				c.Overhear = nil
				c.Must(errors.Join(putLogs(c), c.Append("logs/kept", []byte("x"))))
			}
		}
		c.Must(c.Buckets.Delete(t.Context(), logs))
		c.Check(c.Stat("logs/kept").ExpiresAt == 0, "the file has a TTL that nobody asked for")
	})
}

func TestOneBucketLeavesRulesForOthers(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		put := func(bucket string, rules int) error {
			return c.Buckets.Put(t.Context(), buckets.Call{Bucket: bucket}, slices.Repeat(someRule, rules))
		}
		c.Must(put("greedy", entry.MaxRules))
		c.Must(expect(put("modest", roster.FewRules+1), files.ErrInvalid))
		c.Must(put("modest", roster.FewRules))
		c.Must(put("greedy", entry.MaxRules-1))
		c.Must(expect(put("greedy", entry.MaxRules), files.ErrInvalid))
	})
}
