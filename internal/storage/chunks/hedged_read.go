package chunks

import (
	"context"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// hedgedRead asks copies of one slab for the same spans, each in the background. Its caller decides when to ask one more.
type hedgedRead struct {
	slab uint64
	spanList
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

func newHedgedRead(slab uint64, wanted spanList, copies int) hedgedRead {
	return hedgedRead{slab, wanted, make(chan reply, copies), make(chan struct{}, copies)}
}

// spanList is what a read asks for. The pieces that overwrites have left of one frame all need that frame, and share it.
type spanList struct {
	offsets, lengths []int64
	bytes            int
}

// add returns where in an answer the span will begin.
func (s *spanList) add(offset, length int64) int64 {
	if last := len(s.offsets) - 1; last < 0 || s.offsets[last] != offset || s.lengths[last] != length {
		s.offsets, s.lengths, s.bytes = append(s.offsets, offset), append(s.lengths, length), s.bytes+int(length)
	}
	return int64(s.bytes) - length
}

func (c *Client) ask(ctx context.Context, q hedgedRead, held *catalog.Copy) {
	c.rt.Go(func() {
		request := &store.ReadRequest{Id: &store.CopyID{Slab: q.slab, Copy: held.Id}, Offsets: q.offsets, Lengths: q.lengths}
		var pooled *store.PooledBuffer
		err := c.down.Carry(held.Store, q.bytes, func() (err error) {
			pooled, err = c.readOn(ctx, held.Store, request)
			return err
		})
		q.replies <- reply{held.Store, pooled, err}
		q.arrived <- struct{}{}
	})
}

// readOn reads from a store. Records still list one that was removed with a loss, but its copies are missing for good.
func (c *Client) readOn(ctx context.Context, name string, request *store.ReadRequest) (*store.PooledBuffer, error) {
	address := c.address(name)
	if address == "" && c.meta.Roster().Gone(name) {
		return &store.PooledBuffer{}, store.ErrMissing
	}
	return c.stores.ReadPooled(ctx, address, request)
}
