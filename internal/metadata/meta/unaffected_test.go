package meta_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestAReadShowsNoChangeOfRulesThatThePanelLacks(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1}, func(c *rig.Cluster) {
		ctx := context.Background()
		putAndStatEmpty(c, "default/file")
		before := c.Stat("default/file").ExpiresAt
		c.Sleep(witnessWindow)
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if updates, ok := message.(*timeline.Updates); ok && slices.Contains(updates.Groups(), 1) {
				return rpc.ErrNotSent
			}
			return nil
		}
		rules := []*entry.Rule{{Bucket: "default", Expiry: &entry.Expiry{Ttl: int64(time.Hour)}}}
		adoption := &entry.RuleSet{Revision: 9, Rules: rules, Followed: true}
		adoption.Unannounced = []*entry.RuleChange{{Bucket: "default", Revision: 9, Rules: rules, Existing: []string{""}}}
		c.Runtime.Go(func() {
			c.Meta.Commit(ctx, 1, &catalog.Command{Kind: &catalog.Command_AdoptRules{AdoptRules: adoption}})
		})
		c.Sleep(200 * time.Millisecond)

		brief, cancel := c.Runtime.WithTimeout(ctx, time.Second)
		defer cancel()
		info, err := c.Files.Stat(brief, "default/file")
		c.Check(err != nil || info.ExpiresAt == before, "the read shows %v", info)
		c.Carry = nil
		c.Until("the new expiry", 10*time.Second, func() bool { return c.Stat("default/file").ExpiresAt != before })
	})
}
