package meta

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// AskIfSpoken returns a running node's refusal of this program's versions, unless a meta node takes its call. If no node
// runs, it returns nil: the whole cluster may be starting. A node that has run before knows that only once another host
// has turned a connection down. Until then its own network may be what is missing, so it keeps asking.
func AskIfSpoken(ctx context.Context, rt task.Runtime, network rpc.Network, known *roster.Roster, self string, contacts []string) error {
	const mostOthers = 16
	targets := slices.Concat(metaTargets(known), contacts)
	var hasRun bool
	var elsewhere []string
	for _, n := range known.Nodes {
		if n.Role != string(config.Meta) && len(targets) < mostOthers+len(contacts)+known.Count(config.Meta) {
			targets = append(targets, n.Target())
		}
		if hasRun = hasRun || n.Incarnation != 0; hostOf(n.Address) != hostOf(self) && slices.Contains(targets, n.Target()) {
			elsewhere = append(elsewhere, n.Target())
		}
	}
	targets = slices.DeleteFunc(targets, known.Ends)
	for {
		errs, heard := askEach(ctx, rt, network, targets), !hasRun || len(elsewhere) == 0
		var refusal error
		for i, err := range errs {
			if err == nil {
				return nil
			} else if rpc.ReasonOf(err) == rpc.Incompatible {
				refusal = err
			}
			heard = heard || slices.Contains(elsewhere, targets[i]) && !isSilence(err)
		}
		if refusal != nil || heard {
			return refusal
		} else if !task.Sleep(ctx, rt, seekTimeout) {
			return ctx.Err()
		}
	}
}

// askEach stops at the first meta node that takes the call.
func askEach(ctx context.Context, rt task.Runtime, network rpc.Network, targets []string) []error {
	ctx, cancel := rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	errs := make([]error, len(targets))
	task.Each(rt, len(targets), len(targets), func(i int) {
		if errs[i] = network.Call(ctx, targets[i], metaAddressesRoute, &MetaAddressesRequest{}, &MetaAddresses{}); errs[i] == nil {
			cancel()
		}
	})
	return errs
}

func isSilence(err error) bool {
	var network net.Error
	return !errors.Is(err, syscall.ECONNREFUSED) && (errors.As(err, &network) || errors.Is(err, context.DeadlineExceeded))
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address) // The roster has checked it.
	return host
}
