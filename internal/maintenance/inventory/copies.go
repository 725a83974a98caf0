package inventory

import (
	"context"
	"maps"
	"slices"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// Copies returns what the stores say about each copy of each slab, in the records'
// order. A copy whose store is down or did not answer is nil.
func (t Checker) Copies(ctx context.Context, slabs []*catalog.Slab) [][]*store.CopyInfo {
	infos := make([][]*store.CopyInfo, len(slabs))
	ids, places := map[string][]*store.CopyID{}, map[string][]**store.CopyInfo{}
	for i, slab := range slabs {
		infos[i] = make([]*store.CopyInfo, len(slab.Copies))
		for j, held := range slab.Copies {
			ids[held.Store] = append(ids[held.Store], CopyID(slab, held))
			places[held.Store] = append(places[held.Store], &infos[i][j])
		}
	}
	ctx, cancel := t.Runtime.WithTimeout(ctx, storeTimeout)
	defer cancel()
	names := slices.Sorted(maps.Keys(ids))
	// All at once, or silent stores would use up the time of those that wait their turn.
	task.Each(t.Runtime, len(names), len(names), func(i int) {
		node := t.Meta.Roster().Node(names[i])
		if !node.Serving() {
			return
		}
		if answers, err := t.Stores.Stat(ctx, node.Target(), ids[names[i]]); err == nil {
			for j, info := range answers {
				*places[names[i]][j] = info
			}
		}
	})
	return infos
}

// CopyID is a copy's name on its store.
func CopyID(slab *catalog.Slab, held *catalog.Copy) *store.CopyID {
	return &store.CopyID{Slab: slab.Id, Copy: held.Id}
}

// Shape is what a copy of a closed slab must consist of.
func Shape(slab *catalog.Slab, held *catalog.Copy) *store.ShapeRequest {
	shape := &store.Shape{Length: slab.Length}
	for _, gap := range slab.Gaps {
		shape.Gaps = append(shape.Gaps, &store.Span{Offset: gap.Offset, Length: gap.Length})
	}
	return &store.ShapeRequest{Id: CopyID(slab, held), Shape: shape}
}
