package policy_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// accuseEveryMetaNode has the thief of a store claim a fresh poll, in which all meta nodes were called removed.
func accuseEveryMetaNode(c *rig.Cluster, store string) {
	c.Impersonate(store, rpc.Mux{
		"node.directions": func(context.Context, []byte) (rpc.Message, error) {
			return &meta.MetaAddresses{Removed: []string{"meta-1", "meta-2", "meta-3"}, VettedForNs: 1 << 60}, nil
		},
	}, store)
}

// gateway-2 was down during the removals, and gateway-3 knows only the founders.
func TestRemovedStoresStopNoNodeThatMissedTheirRemoval(t *testing.T) {
	for _, metas := range []int{1, 3} {
		t.Run(fmt.Sprint(metas, " meta nodes"), func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: metas, Replicas: metas}, func(c *rig.Cluster) {
				ctx := context.Background()
				c.AddGateway("gateway-2")
				c.Sleep(3 * time.Second)
				c.CutPower("gateway-2")
				for i, name := range []string{"store-1", "store-2"} {
					c.AddStore(fmt.Sprint("store-", 4+i), name)
					c.CutPower(name)
					c.Must(c.Operator().Drain(ctx, name))
					c.Until("the removal", 10*time.Minute, func() bool { return c.Operator().Remove(ctx, name) == nil })
				}
				accuseEveryMetaNode(c, "store-1")
				accuseEveryMetaNode(c, "store-2")
				c.Start("gateway-2")
				c.Sleep(5 * time.Second)
				c.Check(c.Assembled("gateway-2").Meta.Roster().WasRemoved("store-2"), "the removed stores keep a gateway from learning of that")
				c.AddGateway("gateway-3")
				checkThatCommitsGoOn(c)
			})
		})
	}
}

// Stores of one host have neighbouring names.
func TestTheStoresOfOneRackStopNoNode(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		stolen := []string{"store-4", "store-5", "store-6", "store-7"}
		for _, name := range stolen {
			c.AddStore(name, "one rack")
		}
		c.AddGateway("gateway-2")
		c.Sleep(3 * time.Second)
		for _, name := range stolen {
			accuseEveryMetaNode(c, name)
		}
		for _, name := range []string{"gateway-2", "repacker-1", "store-1", "store-2"} {
			c.CutPower(name)
			c.Start(name)
			c.Sleep(100 * time.Millisecond)
			c.Check(c.Assembled(name).Meta.Vetted(context.Background()) == nil, "%s believes no meta node", name)
		}
	})
}

// The thieves' roster lists a stolen store twice, and no other.
func TestOneStoreSilencesNoObjectionAgainstRemovedMetaNodes(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 5, Replicas: 3}, func(c *rig.Cluster) {
		forged := c.Meta.Roster().CloneVT()
		forged.Version = 1 << 60
		forged.Nodes = slices.DeleteFunc(forged.Nodes, func(n *roster.Node) bool { return n.Name == "store-2" })
		twin := forged.Node("store-3")
		twin.Name, twin.Address = "store-1", "store-1"
		leaveAloneWithRemovedMeta(c, "meta-2", "meta-3")
		sayAsAStore(c)
		for _, name := range []string{"meta-2", "meta-3"} {
			c.Impersonate(name, rpc.Mux{
				"meta.known_roster": func(context.Context, []byte) (rpc.Message, error) { return &meta.Response{Roster: forged}, nil },
				"node.directions":   func(context.Context, []byte) (rpc.Message, error) { return &meta.MetaAddresses{}, nil },
			}, name)
		}
		c.Sleep(20 * time.Second)
		c.Check(c.Assembled("gateway-2").Meta.Vetted(context.Background()) != nil, "the gateway believes the removed nodes")
	})
}
