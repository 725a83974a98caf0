package simulation

import (
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/store"
)

// checkRefusal holds that the policy leaves each role all that it needs. Nodes try
// again after a refusal, so a missing right might otherwise show only as a delay.
func (c *cluster) checkRefusal(route rpc.Route, caller rpc.Caller, refusal *rpc.Refusal) {
	switch {
	case refusal.Reason == rpc.Removed:
		c.record.exercised["check: a removed node refused"]++
	case refusal.Reason == rpc.Incompatible && c.mayBeUpgraded && caller.Speaks == formerProgram():
		c.record.exercised["check: an old program refused"]++
	case route.Name == "store.Read" && caller.Role == string(config.Store):
		// A store forgets its grants when it restarts.
	case route.Name == "meta.forwarded" && slices.ContainsFunc(c.machines, func(m *machine) bool {
		return m.excluded && strings.HasSuffix(refusal.Message, ": "+m.Name+" is no longer a member")
	}):
		// The one who is refused is the request's sender, and not the meta node that forwards it.
	default:
		c.world.Fail(fmt.Errorf("an honest node was refused: %w", refusal))
	}
}

// auditor lets a check that runs in a gateway ask of stores what only a meta node may.
func (c *cluster) auditor(g *node.Gateway) store.Client {
	const name = "auditor"
	c.network.Certify(name, rpc.Identity{ID: 1 << 32, Name: name, Role: string(config.Meta)})
	c.network.Install(name, g.Speaks)
	return store.Client{Network: c.network.From(g.Runtime.(*sim.Process), name)}
}

func storeTarget(held *catalog.Copy) string {
	return rpc.Target{Role: string(config.Store), Name: held.Store, Address: held.Store}.String()
}
