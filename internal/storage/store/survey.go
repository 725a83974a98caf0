package store

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
)

// Survey reads a slab's copies as a Fetch would, and writes nothing. It returns how many are sound
// throughout, and whether all of them together have every frame. The request's id names any copy.
func (c Client) Survey(ctx context.Context, rt task.Runtime, request *FetchRequest) (sound int, readable bool, err error) {
	id, shape, err := parseShaped(request.Id, request.Shape)
	if err != nil {
		return 0, false, err
	}
	reader := newFrameReader(rt, c)
	for _, source := range request.Sources {
		alone := sources{slabID: slab.ID{Slab: id.Slab, Copy: source.Copy}.Salt(), all: []*Source{source}}
		if reader.walk(ctx, id.Slab, shape, alone.gather, unpaced) == nil {
			sound++
		}
	}
	readable = sound >= request.Code.Needed() || reader.walkData(ctx, slab.NewErasureCoder(), id, shape, request, unpaced) == nil
	return sound, readable, ctx.Err()
}

// Readable reports whether the sources of a Survey together have the frames of an extent.
func (c Client) Readable(ctx context.Context, rt task.Runtime, coder *slab.ErasureCoder, request *FetchRequest, x *entry.Extent) bool {
	id, err := request.Id.parse()
	if err != nil {
		return false
	}
	from, to := x.Skip, x.Skip+x.Length
	if blocks := x.Chunk.Compression; blocks != nil {
		from, to = blocks.BlockAt(from).StoredFrom, blocks.BlockAt(to-1).StoredTo
	}
	cuts := make([]slab.Cut, 1)
	if request.Code.Striped() {
		cuts = coder.Stripe(request.Code, id.Slab).Cuts(x.Chunk.Offset, x.Chunk.Length, from, to-from)
	} else {
		cuts[0].Offset, cuts[0].Length, _ = slab.Locate(x.Chunk.Offset, x.Chunk.Length, from, to-from)
	}
	return !slices.ContainsFunc(cuts, func(cut slab.Cut) bool {
		shape, err := slab.NewShape(cut.End(), []slab.Span{{Length: cut.Offset}})
		return err != nil || newFrameReader(rt, c).walkFragment(ctx, coder, id, cut.Fragment, shape, request, unpaced) != nil
	})
}

func unpaced(int64) error { return nil }

// walkData gathers all of a slab but its parity.
func (r frameReader) walkData(ctx context.Context, coder *slab.ErasureCoder, id slab.ID, shape slab.Shape, request *FetchRequest, pace pacing) error {
	for fragment := range request.Code.Needed() {
		if err := r.walkFragment(ctx, coder, id, fragment, shape, request, pace); err != nil {
			return err
		}
	}
	return nil
}

// walkFragment gathers one fragment of a striped slab, or the whole of any other.
func (r frameReader) walkFragment(ctx context.Context, coder *slab.ErasureCoder, id slab.ID, fragment int, shape slab.Shape, request *FetchRequest, pace pacing) error {
	if !request.Code.Striped() {
		return r.walk(ctx, id.Slab, shape, (&sources{reader: r, slabID: id.Slab, all: request.Sources}).gather, pace)
	}
	data, err := newRebuilder(r.rt, coder, slab.ID{Slab: id.Slab, Copy: request.Code.CopyID(fragment, entry.CopyCount(id.Copy))}, request)
	if err != nil {
		return err
	}
	return r.walk(ctx, id.Slab, shape, data.gather, pace)
}

func (r frameReader) walk(ctx context.Context, slabID uint64, shape slab.Shape, gather gatherer, pace pacing) error {
	return shape.Walk(slabID, func(block slab.Span) (int, error) {
		frames, err := r.supply(ctx, slabID, block, gather)
		if err != nil {
			return 0, err
		}
		return len(frames), pace(int64(len(frames)))
	})
}
