package rig

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/witness"
)

// Witnesses returns, sorted, the stores that are in the panel of some group that has a leader.
func (c *Cluster) Witnesses() []string {
	var all witness.Quorum
	for _, leader := range inspect.Leaders(c.Inspector.Reports(context.Background(), c.Meta.Roster().WithRole(config.Meta))) {
		all = all.And(leader.Panel)
	}
	return all.Stores()
}

// AwaitPanelsWithout waits until the groups that have leaders have replaced some stores as witnesses.
func (c *Cluster) AwaitPanelsWithout(stores ...string) {
	c.Until("the panels to change", time.Minute, func() bool {
		members := c.Witnesses()
		return len(members) > 0 && !slices.ContainsFunc(stores, func(store string) bool { return slices.Contains(members, store) })
	})
}

// NameNewPanels does what an operator does when most of a panel is gone for good.
func (c *Cluster) NameNewPanels() {
	ctx := context.Background()
	c.Until("the groups to wait for their panels", time.Minute, func() bool {
		known := c.Meta.Roster()
		return len(inspect.Objections(known, c.Inspector.Reports(ctx, known.Nodes))) == len(known.Groups)
	})
	c.Must(c.Operator().AcceptLoss(ctx))
	c.Sleep(20 * time.Second)
}

// Move gives a node that is not running another address.
func (c *Cluster) Move(name, address string) { c.machines[name].identity.Address = address }

// Intercept shows each request that a node gets on a route, until it restarts.
func (c *Cluster) Intercept(name, route string, see func(request []byte)) {
	mux := trustingTheScript(c.machines[name].node)
	serve := mux[route]
	mux[route] = func(ctx context.Context, request []byte) (rpc.Message, error) {
		see(request)
		return serve(ctx, request)
	}
	c.network.Serve(c.Processes[name], c.machines[name].identity.Address, mux)
}

// FlushState makes all that a meta node has applied durable, so that its next start drops that part of the logs.
func (c *Cluster) FlushState(name string) { c.machines[name].state.Flush() }
