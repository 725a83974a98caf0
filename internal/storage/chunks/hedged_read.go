package chunks

import (
	"context"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// hedgedRead asks copies of one slab for the same spans, each in the background. Its caller decides when to ask one more.
type hedgedRead struct {
	slab             uint64
	offsets, lengths []int64
	// arrived can be received from once for each of the replies, which have room for all copies.
	replies chan reply
	arrived chan struct{}
}

// reply is one store's answer to a read.
type reply struct {
	from string
	*store.PooledBuffer
	err error
}

func newHedgedRead(slab uint64, offsets, lengths []int64, copies int) hedgedRead {
	return hedgedRead{slab, offsets, lengths, make(chan reply, copies), make(chan struct{}, copies)}
}

func (c *Client) ask(ctx context.Context, q hedgedRead, held *catalog.Copy) {
	c.rt.Go(func() {
		request := &store.ReadRequest{Id: &store.CopyID{Slab: q.slab, Copy: held.Id}, Offsets: q.offsets, Lengths: q.lengths}
		pooled, err := c.stores.ReadPooled(ctx, c.address(held.Store), request)
		q.replies <- reply{held.Store, pooled, err}
		q.arrived <- struct{}{}
	})
}
