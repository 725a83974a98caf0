package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
)

// keepaliveTimeout is how long a connection takes to notice silence.
const keepaliveTimeout = 15 * time.Second

// endpoint is one process's rpc.Network.
type endpoint struct {
	network     *Network
	process     *Process
	host        *host
	connections map[*host]context.Context
}

// Send implements rpc.Network.
func (e *endpoint) Send(target string, route rpc.Route, message rpc.Message) error {
	n := e.network
	peer, listening := n.reach(target)
	if e.process.dead || !listening {
		return fmt.Errorf("send to %s: %w", target, rpc.ErrNotSent)
	}
	buffer, err := n.marshal(message)
	if err != nil {
		return err
	}
	// A message belongs to a connection, so no later incarnation of the peer gets it.
	receiver, handler := peer.process, n.handler(e.host, peer, route)
	connection := e.connectionTo(peer)
	deliver := func(buffer []byte) func() {
		return func() { receiver.Go(func() { _, _ = handler(connection, buffer) }) }
	}
	if n.carry(e.host.linkTo(peer), deliver(buffer)) && n.world.Chance(n.Conditions.Duplicates) {
		longest := n.Conditions.LongestDelay + n.Conditions.StragglerDelay
		n.world.After(n.world.Between(0, longest), deliver(slices.Clone(buffer)))
	}
	return nil
}

// connectionTo returns the context of the handlers of sent messages. It ends when this
// process has been killed, unless the peer cannot hear of that.
func (e *endpoint) connectionTo(peer *host) context.Context {
	if e.connections[peer] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		e.connections[peer] = ctx
		e.process.atDeath = append(e.process.atDeath, func() { e.network.carry(e.host.linkTo(peer), cancel) })
	}
	return e.connections[peer]
}

// Call implements rpc.Network.
func (e *endpoint) Call(ctx context.Context, target string, route rpc.Route, request, response rpc.Message) error {
	e.process.mustLive()
	n := e.network
	peer, listening := n.reach(target)
	if err := ctx.Err(); err != nil {
		return err
	}
	e.process.worked(route.Name)
	if !listening {
		task.Sleep(ctx, e.process, n.Conditions.LongestDelay)
		return fmt.Errorf("call %s: %w", target, rpc.ErrNotSent)
	}
	buffer, err := n.marshal(request)
	if err != nil {
		return err
	}
	if n.Called != nil {
		n.Called(e.host.address, peer.address, route)
	}
	c := &call{network: n, caller: n.world.current, client: n.world.current.process, server: peer.process, back: peer.linkTo(e.host)}
	handler := n.handler(e.host, peer, route)
	if !n.carry(e.host.linkTo(peer), func() { c.serve(handler, buffer) }) {
		c.breakLater()
	}
	e.process.Wait(ctx, nil, task.Forever)
	if !c.over {
		c.giveUp()
		return ctx.Err()
	}
	if c.err != nil {
		return c.err
	}
	return response.UnmarshalVTUnsafe(c.response)
}

// call is a request under way.
type call struct {
	network  *Network
	caller   *coroutine
	client   *Process
	server   *Process
	back     *link
	cancel   context.CancelFunc
	over     bool
	response []byte
	err      error
}

func (c *call) serve(handler rpc.Handler, request []byte) {
	if c.server.dead {
		c.breakLater()
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	c.server.serving = append(c.server.serving, c)
	c.server.Go(func() {
		defer cancel()
		var response []byte
		message, err := handler(ctx, request)
		if err == nil && message != nil {
			if response, err = c.network.marshal(message); err != nil {
				err = &rpc.RemoteError{Message: err.Error()}
			}
		}
		c.server.serving = slices.DeleteFunc(c.server.serving, func(other *call) bool { return other == c })
		c.answer(response, err)
	})
}

func (c *call) answer(response []byte, err error) {
	n := c.network
	if n.world.Chance(n.Conditions.LostAnswers) || !n.carry(c.back, func() { c.finish(response, err) }) {
		c.breakLater()
	}
}

// breakLater fails the call as a reset does, soon, or as silence does, late.
func (c *call) breakLater() {
	w, delay := c.network.world, keepaliveTimeout
	if w.Chance(0.5) {
		delay = w.Between(time.Millisecond, 100*time.Millisecond)
	}
	w.After(delay, func() { c.finish(nil, rpc.ErrBroken) })
}

func (c *call) finish(response []byte, err error) {
	if !c.over && !c.client.dead {
		c.over, c.response, c.err = true, response, err
		c.caller.wake()
	}
}

// giveUp stops waiting. The handler may or may not hear of it.
func (c *call) giveUp() {
	c.over = true
	if w := c.network.world; c.cancel != nil && w.Chance(0.5) {
		w.After(c.network.Conditions.LongestDelay, func() {
			c.cancel()
			c.server.poll()
		})
	}
}
