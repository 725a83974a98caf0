package repack_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// A renamed file lives in the first shard, and its name in the second. The rule is taken away and put back while the second is down.
func TestARuleThatIsRemovedAndAddedAgainCoversEveryFile(t *testing.T) {
	knownbug.Open(t, "cold-transition-is-missed")
	for _, outage := range []bool{false, true} {
		t.Run(fmt.Sprint("outage=", outage), func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
				ctx, call := context.Background(), buckets.Call{Bucket: "default"}
				rules := []*entry.Rule{{ColdAfter: int64(2 * time.Minute)}}
				c.Must(c.Buckets.SetRules(ctx, call, rules))
				c.Must(c.Append(c.NameIn(1), []byte("bytes")))
				change(c, files.Request{Verb: catalog.Verb_VERB_RENAME, Name: c.NameIn(1), Destination: c.NameIn(2)})
				c.Sleep(30 * time.Second)

				node := c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[2].Replicas[0]).Name
				if outage {
					c.CutPower(node)
				}
				t.Log("taking the rule away:", c.Buckets.SetRules(ctx, call, nil))
				c.Sleep(3 * time.Minute)
				t.Log("putting it back:", c.Buckets.SetRules(ctx, call, rules))
				if outage {
					c.Start(node)
				}
				c.Sleep(time.Minute)
				c.Must(c.Buckets.SetRules(ctx, call, rules)) // This one is acknowledged.
				c.Sleep(30 * time.Minute)
				if tier := c.Stat(c.NameIn(2)).Tier; tier != entry.Tier_TIER_COLD {
					t.Errorf("half an hour after the rule was acknowledged, the file is %v", tier)
				}
			})
		})
	}
}
