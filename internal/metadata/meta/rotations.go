package meta

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A gateway serves the keys of cluster.json without the root group, so it cannot end one on a timer.
// Instead a rotation waits for each gateway, and one that is cut off asks whichever nodes it can reach.

const (
	confirmTimeout = 7 * time.Second
	// askedAtOnce is how many nodes a gateway that is cut off asks each second.
	askedAtOnce = 16
)

var syncKeysRoute = rpc.Route{Name: "gateway.sync_keys"}

// ServeKeySync lets another gateway have this one catch up with all rotations.
func ServeKeySync(mux rpc.Mux, sync func(context.Context) error) {
	rpc.Handle(mux, syncKeysRoute, func(ctx context.Context, request *SyncKeys) (*SyncKeys, error) { return request, sync(ctx) })
}

// ConfirmRotations has every gateway of the cluster catch up with the rotations made before the
// call. It returns the names of those that have not said so, each with the reason.
func (c *Client) ConfirmRotations(ctx context.Context) (map[string]string, error) {
	current, err := c.RefreshRoster(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := c.rt.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	gateways := current.WithRole(config.Gateway)
	errs := make([]error, len(gateways))
	task.Each(c.rt, len(gateways), len(gateways), func(i int) {
		errs[i] = c.network.Call(ctx, gateways[i].Target(), syncKeysRoute, &SyncKeys{}, &SyncKeys{})
	})
	lagging := map[string]string{}
	for i, err := range errs {
		if err != nil {
			lagging[gateways[i].Name] = err.Error()
		}
	}
	return lagging, nil
}

// SeekEndedKeys asks all nodes in turn for their proofs while the root group does not answer, until ctx ends.
// Any node will do, as only a gateway can make a proof.
func (c *Client) SeekEndedKeys(ctx context.Context, hear func(proofs [][]byte)) {
	next := int(c.rt.Random() % (1 << 20))
	for task.Sleep(ctx, c.rt, task.ToGrain(c.rt, time.Second)) {
		if c.missedFor(roster.RootGroup) < doubtAfter {
			continue
		}
		nodes := c.Roster().Nodes
		count := min(len(nodes), askedAtOnce)
		limited, cancel := c.rt.WithTimeout(ctx, seekTimeout)
		task.Each(c.rt, count, count, func(i int) {
			node, said := nodes[(next+i)%len(nodes)], &MetaAddresses{}
			if c.network.Call(limited, node.Target(), metaAddressesRoute, &MetaAddressesRequest{WithEndedKeys: true}, said) == nil {
				hear(said.EndedKeys[:min(len(said.EndedKeys), roster.MaxEndedKeys)])
			}
		})
		cancel()
		next += count
	}
}

// proofsToPassOn returns what a node tells a gateway that seeks them. Gateways and repackers get only rosters
// that the stores know of. So they need not wait for the commit that releases a proof, which may never come.
func proofsToPassOn(known *roster.Roster, role config.Role) [][]byte {
	if role != config.Gateway && role != config.Repacker {
		return known.EndedKeys
	}
	proofs := slices.Concat(known.EndedKeys, known.HeldProofs)
	return proofs[max(len(proofs)-roster.MaxEndedKeys, 0):]
}
