package chunks

import (
	"context"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// inquiry asks copies of one slab for the same spans, each in the background.
type inquiry struct {
	slab             uint64
	offsets, lengths []int64
	// arrived can be received from once for each of the replies, which have room for all copies.
	replies chan reply
	arrived chan struct{}
}

// reply is one store's answer to a read.
type reply struct {
	from string
	*store.Loan
	err error
}

func newInquiry(slab uint64, offsets, lengths []int64, copies int) inquiry {
	return inquiry{slab, offsets, lengths, make(chan reply, copies), make(chan struct{}, copies)}
}

func (c *Client) ask(ctx context.Context, q inquiry, held *catalog.Copy) {
	c.rt.Go(func() {
		request := &store.ReadRequest{Id: &store.CopyID{Slab: q.slab, Copy: held.Id}, Offsets: q.offsets, Lengths: q.lengths}
		loan, err := c.stores.Borrow(ctx, c.address(held.Store), request)
		q.replies <- reply{held.Store, loan, err}
		q.arrived <- struct{}{}
	})
}
