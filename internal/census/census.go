// Package census compares slab records with what shards and stores really hold.
// It changes nothing: reclaim, repair and fsck draw the conclusions.
package census

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/store"
	"fernhill.example/quarry/internal/task"
)

const storeTimeout = 5 * time.Second

// Taker asks shards and stores about slabs.
type Taker struct {
	Runtime task.Runtime
	Meta    *meta.Client
	Stores  store.Client
}

// Holding is the sum of all shards' holds on a slab.
type Holding struct {
	LiveBytes, WrittenBytes, StoredBytes, DeadBytes int64
	// End is how long a copy must be to have every committed chunk.
	End    int64
	Pinned bool
}

// Holdings asks every shard that may name the slabs.
func (t Taker) Holdings(ctx context.Context, slabs []*catalog.Slab) (map[uint64]Holding, error) {
	byShard := map[uint32][]uint64{}
	for _, slab := range slabs {
		for _, shard := range slab.Namers(t.Meta.Shards()) {
			byShard[shard] = append(byShard[shard], slab.Id)
		}
	}
	var mu sync.Mutex
	holdings := map[uint64]Holding{}
	return holdings, t.Meta.EachShard(func(shard uint32) error {
		if len(byShard[shard]) == 0 {
			return nil
		}
		answer, err := t.Meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Holds{Holds: &catalog.SlabIDs{Ids: byShard[shard]}}})
		mu.Lock()
		defer mu.Unlock()
		for _, hold := range answer.GetHolds() {
			sum := holdings[hold.Slab]
			holdings[hold.Slab] = Holding{
				sum.LiveBytes + hold.LiveBytes, sum.WrittenBytes + hold.WrittenBytes, sum.StoredBytes + hold.StoredBytes,
				sum.DeadBytes + hold.DeadBytes(), max(sum.End, hold.End), sum.Pinned || slices.Contains(answer.Pinned, hold.Slab),
			}
		}
		return err
	})
}

// Copies returns what the stores say about each copy of each slab, in the records'
// order. A copy whose store is down or did not answer is nil.
func (t Taker) Copies(ctx context.Context, slabs []*catalog.Slab) [][]*store.CopyInfo {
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
	task.Each(t.Runtime, len(names), 32, func(i int) {
		node := t.Meta.Roster().Node(names[i])
		if !node.Serving() {
			return
		}
		if answers, err := t.Stores.Stat(ctx, node.Address, ids[names[i]]); err == nil && len(answers) == len(ids[names[i]]) {
			for j, info := range answers {
				*places[names[i]][j] = info
			}
		}
	})
	return infos
}

// EachPage visits a shard's slab records, a page at a time.
func (t Taker) EachPage(ctx context.Context, shard uint32, visit func([]*catalog.Slab) error) error {
	return t.eachPage(ctx, shard, visit, func(after uint64) *catalog.Query {
		return &catalog.Query{Kind: &catalog.Query_AllSlabs{AllSlabs: &catalog.Page{After: after}}}
	})
}

// EachPageOn is EachPage for the slabs that a shard has in some bins of one store.
func (t Taker) EachPageOn(ctx context.Context, shard uint32, name string, bins entry.BinSet, visit func([]*catalog.Slab) error) error {
	return t.eachPage(ctx, shard, visit, func(after uint64) *catalog.Query {
		return &catalog.Query{Kind: &catalog.Query_SlabsOn{SlabsOn: &catalog.SlabsOn{Store: name, Bins: bins[:], After: after}}}
	})
}

func (t Taker) eachPage(ctx context.Context, shard uint32, visit func([]*catalog.Slab) error, page func(after uint64) *catalog.Query) error {
	for after := uint64(0); ; {
		answer, err := t.Meta.Ask(ctx, shard, page(after))
		if err != nil {
			return err
		}
		if err := visit(answer.Slabs); err != nil || !answer.More {
			return err
		}
		after = answer.LastId
	}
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
