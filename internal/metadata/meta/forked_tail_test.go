package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// The stores' tails have another entry in the place of one that the shard commits out of their reach, as if it had resumed from memory.
func TestAForkThatOnlyTheTailsShowIsRecognizedThoughItsLogIsGone(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		putAndStatEmpty(c, "default/old")
		c.Sleep(witnessWindow)
		var lost *timeline.Update
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			updates, ok := message.(*timeline.Updates)
			if !ok {
				return nil
			}
			for _, u := range updates.Updates {
				if lost == nil && u.Latest.Group == 1 && len(u.Entries) > 0 {
					lost = u.CloneVT()
				}
			}
			return rpc.ErrNotSent
		}
		c.Check(c.Write(catalog.Verb_VERB_PUT, "default/other", 0, nil) != nil, "a write was acknowledged")
		cutMetasFromStores(c)
		c.Carry = nil
		lost.Entries[len(lost.Entries)-1].Stamp--
		for _, name := range allStores {
			seen, err := c.Inspector.Stores.Witness(context.Background(), name, &timeline.Updates{Updates: []*timeline.Update{lost}, Urgent: true})
			c.Check(err == nil && seen.TailOf(1).EqualVT(lost.Stretch().Tail()), "%s has %v: %v", name, seen, err)
		}
		for range 4 {
			forEachNode(allMetas, c.FlushState)
			restart(c, allMetas, backUp(c, allMetas))
			c.Sleep(20 * time.Second)
		}
		c.Heal()
		wantNoStart(c, "an old copy")
		for range 20 {
			c.Sleep(7 * time.Second)
			c.Check(says(c, "an old copy")(), "later the status says %q", status(c).Problems)
		}
		c.Must(c.Operator().AcceptLoss(context.Background()))
		c.Until("health", time.Minute, c.Healthy)
		c.Stat("default/old")
	})
}
