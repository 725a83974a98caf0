package meta

import (
	"cmp"
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// AskIfSpoken returns a meta node's refusal of this program's versions, unless another meta node
// takes its call. If none answers at all, it returns nil: the whole cluster may be starting.
func AskIfSpoken(ctx context.Context, rt task.Runtime, network rpc.Network, known *roster.Roster, contacts []string) error {
	ctx, cancel := rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	targets := slices.Concat(metaTargets(known), contacts)
	refusals, taken := make([]error, len(targets)), make([]bool, len(targets))
	task.Each(rt, len(targets), len(targets), func(i int) {
		if known.Ends(targets[i]) {
			return
		}
		err := network.Call(ctx, targets[i], metaAddressesRoute, &MetaAddressesRequest{}, &MetaAddresses{})
		if taken[i] = err == nil; taken[i] {
			cancel()
		} else if rpc.ReasonOf(err) == rpc.Incompatible {
			refusals[i] = err
		}
	})
	if slices.Contains(taken, true) {
		return nil
	}
	return cmp.Or(refusals...)
}
