package inventory

import (
	"context"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// Holding is the sum of all shards' holds on a slab.
type Holding struct {
	LiveBytes, WrittenBytes, StoredBytes, DeadBytes, SavedBytes int64
	// End is how long a copy must be to have every committed chunk.
	End    int64
	Pinned bool
}

// Holdings asks every shard that may name the slabs.
func (t Checker) Holdings(ctx context.Context, slabs []*catalog.Slab) (map[uint64]Holding, error) {
	byShard := map[uint32][]uint64{}
	for _, slab := range slabs {
		for _, shard := range slab.ReferringShards(t.Meta.Shards()) {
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
				sum.DeadBytes + hold.DeadBytes(), sum.SavedBytes + hold.SavedBytes,
				max(sum.End, hold.End), sum.Pinned || slices.Contains(answer.Pinned, hold.Slab),
			}
		}
		return err
	})
}
