package store

import (
	"context"
	"errors"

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
	reader := frameReader{rt, c}
	yields := func(gather gatherer) bool {
		return shape.Walk(id.Slab, func(block slab.Span) (int, error) {
			frames, err := reader.supply(ctx, id.Slab, block, gather)
			return len(frames), err
		}) == nil
	}
	for _, source := range request.Sources {
		if alone := (sources{slabID: slab.ID{Slab: id.Slab, Copy: source.Copy}.Salt(), all: []*Source{source}}); yields(alone.gather) {
			sound++
		}
	}
	if sound >= request.Code.Needed() {
		return sound, true, nil
	}
	if !request.Code.Striped() {
		together := sources{slabID: id.Slab, all: request.Sources}
		return sound, yields(together.gather), ctx.Err()
	}
	coder := slab.NewErasureCoder()
	for fragment := range request.Code.Needed() {
		data, err := newRebuilder(rt, coder, slab.ID{Slab: id.Slab, Copy: request.Code.CopyID(fragment, entry.CopyCount(id.Copy))}, request)
		if err != nil || !yields(data.gather) {
			return sound, false, errors.Join(err, ctx.Err())
		}
	}
	return sound, true, nil
}
