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
	"fernhill.example/quarry/internal/storage/placement"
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

// reach is a round of pings, which ends once enough stores have answered for a write.
type reach struct {
	enough   chan struct{}
	answered atomic.Bool
}

// pingStores asks as many stores as a write needs, and the others if those are slow to answer. It goes on until ctx ends.
func (c *Client) pingStores(ctx context.Context, stores []*roster.Node) *reach {
	r, needed := &reach{enough: make(chan struct{})}, entry.Code(0).Width()
	var writable atomic.Int32
	ping := func(store *roster.Node) {
		// On a full link a ping would be slow, and clients leave a gateway that is slow to say that it is ready.
		if !c.up.HasHeard(store.Name, heardLately) && !c.down.HasHeard(store.Name, heardLately) && !c.stores.Ping(ctx, store.Target()) {
			return
		}
		if r.answered.Store(true); store.TakesCopies() && int(writable.Add(1)) == needed {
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

// CheckReach returns ErrCutOff if no store that is up answers before ctx ends, or if too few do for a write which another
// gateway could make. Where no gateway can write, all should go on serving reads.
func (c *Client) CheckReach(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stores := c.servingStores()
	if len(stores) == 0 {
		return nil
	}
	takers := len(slices.DeleteFunc(slices.Clone(stores), func(n *roster.Node) bool { return !placement.TakesSlabs(n) }))
	r, anyCouldWrite := c.pingStores(ctx, stores), takers >= entry.Code(0).Width()
	const looks = 40
	for began := c.rt.Elapsed(); !c.rt.Wait(ctx, r.enough, reachTime/looks); {
		switch {
		case ctx.Err() != nil:
			return ErrCutOff
		case !r.answered.Load() || anyCouldWrite && c.rt.Elapsed()-began < reachTime:
		case !anyCouldWrite || !c.anotherCanWrite(ctx):
			return nil
		case !c.rt.Wait(ctx, r.enough, task.Forever):
			return ErrCutOff
		}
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
func (c *Client) ServeReach(mux rpc.Mux, gateway uint64) {
	c.gateway = gateway
	rpc.Handle(mux, canWriteRoute, func(ctx context.Context, request *CanWrite) (*CanWrite, error) {
		ctx, cancel := c.rt.WithTimeout(ctx, reachTime)
		defer cancel()
		if !c.rt.Wait(ctx, c.pingStores(ctx, c.servingStores()).enough, task.Forever) {
			return nil, ErrCutOff
		}
		return request, nil
	})
}
