package chunks

import (
	"bytes"
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/codec"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

// FindCopies returns one copy of a slab from each store that has any. It needs no shard.
func (c *Client) FindCopies(ctx context.Context, id uint64) []*catalog.Copy {
	found := c.findOn(ctx, c.servingStores(), id)
	return slices.CompactFunc(found, func(a, b *catalog.Copy) bool { return a.Store == b.Store })
}

// TrueCopies returns those of some copies of one slab that have every byte of some extents' chunks and primers as it was written. A read alone
// would not show that: it asks one store, which may be the forger, and it never looks at parity. It also tells whether an extent is unreadable.
func (c *Client) TrueCopies(ctx context.Context, extents []*entry.Extent, copies []*catalog.Copy) (_ []*catalog.Copy, unreadable bool) {
	var whole []Part
	for _, x := range extents {
		if x.Chunk.Length > 0 && !slices.ContainsFunc(whole, func(p Part) bool { return p.Chunk.Offset == x.Chunk.Offset }) {
			whole = append(whole, Part{Extent: &entry.Extent{Chunk: x.Chunk, Length: x.Chunk.Length}})
		}
	}
	var primers []*entry.Extent
	for _, some := range requestsFor(whole) {
		if len(copies) == 0 {
			return copies, false
		}
		parts := slices.Clone(some)
		for i := range parts {
			parts[i].Into = make([]byte, parts[i].Length)
		}
		var failure ReadError
		if c.readStored(ctx, slices.Clone(parts), &failure); failure.Cause != nil {
			return nil, slices.ContainsFunc(extents, func(x *entry.Extent) bool { return !failure.FilledAll(x) })
		}
		copies = c.copiesWith(ctx, parts, copies)
		for _, part := range parts {
			if place, primed := codec.PrimerOf(part.Chunk, part.Into); primed {
				primers = append(primers, primerExtent(part.Chunk.Slab, place))
			}
		}
	}
	if primers != nil {
		return c.TrueCopies(ctx, primers, copies)
	}
	return copies, false
}

// copiesWith encodes whole chunks again, and returns the copies that have just those frames.
func (c *Client) copiesWith(ctx context.Context, parts []Part, copies []*catalog.Copy) (proved []*catalog.Copy) {
	id, code := parts[0].Chunk.Slab, parts[0].Chunk.Code
	want, offsets, lengths := make([][]byte, code.Width()), make([]int64, len(parts)), make([]int64, len(parts))
	for i, part := range parts {
		offsets[i], lengths[i] = part.Chunk.Offset, slab.StoredLength(code.Share(part.Length))
		if !code.Striped() {
			want[0] = slab.AppendChunk(want[0], id, offsets[i], part.Into)
		} else if c.coder.Stripe(code, id).AppendChunk(want, offsets[i], part.Into) != nil {
			return nil
		}
	}
	ctx, cancel := c.rt.WithTimeout(ctx, silentAfter(len(want[0])))
	defer cancel()
	same := make([]bool, len(copies))
	task.Each(c.rt, len(copies), len(copies), func(i int) {
		request := &store.ReadRequest{Id: &store.CopyID{Slab: id, Copy: copies[i].Id}, Offsets: offsets, Lengths: lengths}
		answer, err := c.stores.ReadPooled(ctx, c.address(copies[i].Store), request)
		defer answer.Release()
		fragment := max(entry.FragmentOf(copies[i].Id), 0)
		same[i] = err == nil && fragment < len(want) && bytes.Equal(answer.Frames, want[fragment])
	})
	for i, held := range copies {
		if same[i] {
			proved = append(proved, held)
		}
	}
	return proved
}
