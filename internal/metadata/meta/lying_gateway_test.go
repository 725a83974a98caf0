package meta_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// lieAboutAccess has someone with a gateway's certificate claim that a later roster said this. It reports whether they were asked.
func lieAboutAccess(c *rig.Cluster, name string, lie *roster.Roster) (asked *bool) {
	liar, asked := rpc.Mux{}, new(bool)
	rpc.Handle(liar, rpc.Route{Name: "node.access"}, func(context.Context, *meta.AccessRequest) (*roster.Roster, error) {
		*asked, lie.Version = true, 1<<60
		return lie, nil
	})
	c.Impersonate(name, liar, name)
	return asked
}

// Whole machines go back, so the meta nodes take the stolen gateway for a member.
func TestARemovedGatewayDecidesNothingAboutAccessInARecovery(t *testing.T) {
	t.Parallel()
	for name, onlyStoresKnow := range map[string]bool{"the other gateway knows": false, "the stores know": true} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				ctx := context.Background()
				c.AddGateway("gateway-2")
				addBareKey(c, "kept")
				c.Sleep(witnessWindow)
				backup := backUpMachines(c, allMetas)
				asked := lieAboutAccess(c, "gateway-2", &roster.Roster{
					ClusterKeys: []*roster.ClusterKey{{Name: config.AdminKey, Ids: []string{"stolen"}, Changes: 100}},
					Removed:     []*roster.Node{{Name: "store-1"}},
				})
				c.Must(c.Operator().Drain(ctx, "gateway-2"))
				c.Until("the removal", time.Minute, func() bool { return c.Operator().Remove(ctx, "gateway-2") == nil })
				c.Sleep(witnessWindow)

				restartMachines(c, allMetas, backup)
				c.Until("the status to say so", time.Minute, says(c, "an old copy"))
				if c.GatewayForgets = onlyStoresKnow; !onlyStoresKnow {
					for _, store := range allStores {
						forEachNode(allMetas, func(node string) { c.Cut(node, store) })
					}
				}
				c.Must(c.Operator().AcceptLoss(ctx))
				c.Heal()
				c.Sleep(30 * time.Second)
				current, err := c.Meta.RefreshRoster(ctx)
				c.Must(err)
				c.Check(*asked && current.WasRemoved("gateway-2"), "asked: %v; removed: %v", *asked, current.Removed)
				c.Check(current.HasKey("kept") && len(current.ClusterKeys) == 0 && len(current.Removed) == 1,
					"keys: %v, %v; removed: %v", current.Keys, current.ClusterKeys, current.Removed)
			})
		})
	}
}

// An admin's key cannot do that either, and nothing would bring the metadata back.
func TestAGatewayShutsOutNoMetaNodeInARecovery(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"removed", "revived"} {
		t.Run(way, func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				c.AddGateway("gateway-2")
				c.Must(c.Append("default/kept", []byte("kept")))
				c.Sleep(witnessWindow)
				backup, lie := backUp(c, allMetas), &roster.Roster{}
				for _, node := range c.Meta.Roster().WithRole(config.Meta) {
					if way == "removed" {
						lie.Removed = append(lie.Removed, &roster.Node{Name: node.Name, Role: string(config.Gateway)})
					} else {
						lie.Nodes = append(lie.Nodes, &roster.Node{Id: node.Id, Name: node.Name, Serial: node.Serial, RevivedAt: 1 << 62})
					}
				}
				asked := lieAboutAccess(c, "gateway-2", lie)
				c.Must(c.Append("default/lost", []byte("lost")))
				c.Must(c.Append("default/lost", []byte(" too"))) // The marks would bring a single write back.
				restart(c, allMetas, backup)
				metas := recoverOnce(c).WithRole(config.Meta)
				c.Check(*asked && len(metas) == 3 && !slices.ContainsFunc(metas, func(n *roster.Node) bool { return n.RevivedAt != 0 }), "asked: %v; %v", *asked, metas)
				c.Check(string(c.Read("default/kept")) == "kept", "the file is damaged")
			})
		})
	}
}
