package meta_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// The one store within its reach objects to it as a follower that lags. That does not show that its panel is back.
func TestANodeThatLacksItsPanelIsNotHandedTheLeadAfterItHasLagged(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		preferred := []string{"meta-2"}
		put := func() bool { return c.Write(catalog.Verb_VERB_PUT, "default/file", 0, nil) == nil }
		cutBetween(c, preferred, "store-1", "store-2")
		for range 20 {
			c.Until("a write", time.Minute, put)
			c.Sleep(time.Second)
		}
		cutBetween(c, preferred, "meta-1", "meta-3")
		c.Until("a write", time.Minute, put)
		c.Sleep(15 * time.Second)
		c.Heal()
		cutBetween(c, preferred, "store-1", "store-2")
		for range 300 {
			c.Sleep(100 * time.Millisecond)
			took := putAndStatEmpty(c, "default/file")
			c.Check(took < 500*time.Millisecond, "a change and a read took %v", took)
		}
	})
}

// meta-3 has the votes for shard 2, but hears from the panel only after the others have gone on without it.
func TestACandidateThatOnlyLaggedLeadsLaterBesideAStoppedShard(t *testing.T) {
	t.Parallel()
	rig.Play(t, sixMetasShape, func(c *rig.Cluster) {
		name, silenced := c.NameIn(2), []string{"meta-3", "meta-4", "meta-5"}
		put := func() bool { return c.Write(catalog.Verb_VERB_PUT, name, 0, nil) == nil }
		c.Sleep(5 * time.Second)
		c.Carry = func(_ context.Context, from string, message rpc.Message) error {
			if _, asks := message.(*store.SeenRequest); asks && slices.Contains(silenced, from) {
				return rpc.ErrNotSent
			}
			return nil
		}
		_, err := c.Files.Stat(context.Background(), name)
		c.Check(err != nil, "the shard has answered without its panel")
		cutBetween(c, silenced[:1], silenced[1:]...)
		silenced = silenced[:1]
		c.Until("a write", time.Minute, put)
		silenced = nil
		c.Sleep(time.Second)
		c.Heal()
		forEachNode([]string{"meta-6", "meta-1", "meta-2"}, c.CutPower)
		c.Sleep(10 * time.Second)

		cutBetween(c, []string{"meta-4", "meta-5"}, allStores...)
		c.Until("a write", time.Minute, put)
	})
}

func TestAPowerCutJustAfterAWitnessIsRemovedStopsNoGroup(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 4}, func(c *rig.Cluster) {
		ctx := context.Background()
		for i, name := range laterStores {
			c.AddStore(name, allStores[i])
		}
		for _, name := range allStores {
			c.Must(c.Operator().Drain(ctx, name))
		}
		for _, name := range allStores {
			for c.Operator().Remove(ctx, name) != nil {
				c.Sleep(time.Millisecond)
			}
			c.CutPower(name)
		}
		forEachNode(allMetas, c.CutPower)
		forEachNode(allMetas, c.Start)
		wantServiceWithin(c, 10*time.Second)
	})
}

func TestTheStatusDoubtsItsOwnLinkToANodeThatOthersHear(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		blamesTheLink := func() bool {
			return slices.ContainsFunc(status(c).Problems, func(p inspect.Problem) bool { return strings.Contains(p.Advice, "between it and this gateway") })
		}
		cutBetween(c, []string{"gateway-1"}, "meta-3")
		c.Sleep(10 * time.Second)
		c.Check(blamesTheLink(), "the status says %q", status(c).Problems)
		c.CutPower("meta-3")
		c.Sleep(10 * time.Second)
		c.Check(!blamesTheLink(), "the status says %q", status(c).Problems)
	})
}
