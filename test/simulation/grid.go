package simulation

import (
	"context"
	"io"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
)

// RunOnTheGrid is Run with gateways that pass for so busy that their batches leave on a grid. The simulation's load is far too light
// for that. So leaders let commits wait for each other, share checks of the time, and have reads wait for rounds.
func RunOnTheGrid(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		c.onGrid = true
		return direct(c, oneOf[scenario](c.world, endureFaults, wakeReplacedLeaders))
	})
}

// wakeReplacedLeaders has a meta node sleep through its replacement, again and again. It wakes cut off from
// the other meta nodes, beside a gateway that has reached none of those, and so takes it for the leader still.
func wakeReplacedLeaders(n *nemesis) []func() error {
	for n.sleep(3 * time.Second); n.world.Elapsed() < n.end; n.sleepBetween(3*time.Second, 6*time.Second) {
		sleeper, loyal := n.any(config.Meta), n.any(config.Gateway)
		var cuts []direction
		for _, m := range n.with(config.Meta) {
			if m != sleeper {
				cuts = append(cuts, direction{m, sleeper}, direction{sleeper, m}, direction{m, loyal}, direction{loyal, m})
			}
		}
		over, mend, thaw := n.disturb(sleeper, loyal), n.cut(cuts), n.freeze(sleeper)
		n.sleepBetween(2*time.Second, 4*time.Second)
		thaw()
		n.sleep(2 * time.Second)
		mend()
		over()
	}
	return nil
}

const gridMicros = 5000

// gridded is such a gateway's network.
type gridded struct{ rpc.Network }

func (g gridded) Send(address string, route rpc.Route, message rpc.Message) error {
	if notice, ok := message.(*meta.NoticeRequest); ok {
		notice.GridMicros = gridMicros
	}
	return g.Network.Send(address, route, message)
}

// Call has a beat come just before each read. Its commits never follow.
func (g gridded) Call(ctx context.Context, address string, route rpc.Route, request, response rpc.Message) error {
	if ask, ok := request.(*meta.AskRequest); ok {
		_ = g.Send(address, rpc.Route{Name: "meta.notice", Class: route.Class}, &meta.NoticeRequest{Number: ask.Call})
	}
	return g.Network.Call(ctx, address, route, request, response)
}
