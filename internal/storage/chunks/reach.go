package chunks

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// reachTime is how long the stores have to answer before other gateways are asked, and how long those have.
	// Both fit into the second that haproxy gives a check.
	reachTime   = 400 * time.Millisecond
	heardLately = time.Second
	// askedGateways bounds the cost of that in a large cluster.
	askedGateways = 3
)

// ErrCutOff means that a gateway's clients would be better off with another.
var ErrCutOff = errors.New("the gateway reaches too few stores")

var canWriteRoute = rpc.Route{Name: "gateway.can_write"}

// reach is a round of pings. any is closed once a store has answered, and enough once those of a write have.
type reach struct{ any, enough chan struct{} }

// pingStores asks as many stores as a write needs, and the others if those are slow to answer. It goes on until ctx ends.
func (c *Client) pingStores(ctx context.Context, stores []*roster.Node) reach {
	r, needed := reach{make(chan struct{}), make(chan struct{})}, entry.Code(0).Width()
	var answered, writable atomic.Int32
	ping := func(store *roster.Node) {
		// On a full link a ping would be slow, and clients leave a gateway that is slow to say that it is ready.
		if !c.up.HasHeard(store.Name, heardLately) && !c.down.HasHeard(store.Name, heardLately) && !c.stores.Ping(ctx, store.Target()) {
			return
		}
		if answered.Add(1) == 1 {
			close(r.any)
		}
		if store.TakesCopies() && int(writable.Add(1)) == needed {
			close(r.enough)
		}
	}
	likely := c.stagingPicker.Pick(0, needed)
	for _, name := range likely {
		c.rt.Go(func() { ping(c.meta.Roster().Node(name)) })
	}
	c.rt.Go(func() {
		if likely == nil || !c.rt.Wait(ctx, r.enough, slowAfter(0)) && ctx.Err() == nil {
			others := slices.DeleteFunc(stores, func(store *roster.Node) bool { return slices.Contains(likely, store.Name) })
			task.Each(c.rt, len(others), len(others), func(i int) { ping(others[i]) })
		}
	})
	return r
}

// CheckReads returns ErrCutOff if stores are up, and none answers before ctx ends.
func (c *Client) CheckReads(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if stores := c.servingStores(); len(stores) > 0 && !c.rt.Wait(ctx, c.pingStores(ctx, stores).any, task.Forever) {
		return ErrCutOff
	}
	return nil
}

// CheckWrites also returns it if too few answer for a write that another gateway could make.
// Where no gateway can write, all should go on serving reads.
func (c *Client) CheckWrites(ctx context.Context) error {
	stores := c.servingStores()
	if len(slices.DeleteFunc(slices.Clone(stores), func(n *roster.Node) bool { return !n.TakesCopies() })) < entry.Code(0).Width() {
		return c.CheckReads(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := c.pingStores(ctx, stores)
	needed := r.enough
	if !c.rt.Wait(ctx, r.enough, reachTime) && !c.anotherCanWrite(ctx) {
		needed = r.any
	}
	if !c.rt.Wait(ctx, needed, task.Forever) {
		return ErrCutOff
	}
	return nil
}

func (c *Client) anotherCanWrite(ctx context.Context) bool {
	nodes := c.meta.Roster()
	others := slices.DeleteFunc(slices.Clone(nodes.WithRole(config.Gateway)), func(n *roster.Node) bool { return n.Id == c.gateway || !n.Serving() })
	if !nodes.Allows(protocol.ComparedReach) || len(others) == 0 {
		return false
	}
	ctx, cancel := c.rt.WithTimeout(ctx, reachTime)
	defer cancel()
	var can atomic.Bool
	first, count := int(c.rt.Random()%uint64(len(others))), min(len(others), askedGateways)
	task.Each(c.rt, count, count, func(i int) {
		other := others[(first+i*len(others)/count)%len(others)]
		if c.stores.Network.Call(ctx, other.Target(), canWriteRoute, &CanWrite{}, &CanWrite{}) == nil {
			can.Store(true)
			cancel()
		}
	})
	return can.Load()
}

// ServeReach lets other gateways compare their reach with that of this one, which has the given id.
// It says that it can write only if it also passes a probe of the metadata.
func (c *Client) ServeReach(mux rpc.Mux, gateway uint64, probe func(context.Context) error) {
	c.gateway = gateway
	rpc.Handle(mux, canWriteRoute, func(ctx context.Context, request *CanWrite) (*CanWrite, error) {
		ctx, cancel := c.rt.WithTimeout(ctx, reachTime)
		defer cancel()
		if r := c.pingStores(ctx, c.servingStores()); probe(ctx) != nil || !c.rt.Wait(ctx, r.enough, task.Forever) {
			return nil, ErrCutOff
		}
		return request, nil
	})
}
