package meta

import (
	"context"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
)

// loneLeader is a network on which only meta-1 can be reached. Calls to it time out until it is awake.
type loneLeader struct {
	rpc.Network
	rt    task.Runtime
	awake bool
}

func (n *loneLeader) Call(ctx context.Context, target string, _ rpc.Route, _, _ rpc.Message) error {
	switch {
	case !strings.HasSuffix(target, "meta-1"):
		return rpc.ErrNotSent
	case n.awake:
		return nil
	default:
		n.rt.Wait(ctx, nil, task.Forever)
		return ctx.Err()
	}
}

// A node has under four seconds to find a new leader of the root group, or it is taken for down.
func TestALeaderThatWasSilentIsNotAvoidedIfNoOtherReplicaAnswers(t *testing.T) {
	callsWithoutMetaNodes(t, func(ctx context.Context, c *Client) {
		network := &loneLeader{rt: c.rt}
		c.network = network
		c.rt.AfterFunc(attemptTimeout, func() { network.awake = true })
		if _, err := c.RefreshRoster(ctx); err != nil {
			t.Error(err)
		}
	})
}
