package inspect

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// A slab is lost if its record is gone while a file still needs it, which takes faults
// beyond those that are promised for. No scan sees that, as scans walk the records.
// Whoever wants the slab does, and says so in its report.

// UnusedSlabs remembers the reported slabs that no file needed, as nodes go on reporting
// them. It forgets each minute: a writer may yet commit to a slab whose record is gone.
type UnusedSlabs struct {
	mu    sync.Mutex
	since time.Duration
	slabs map[uint64]bool
}

func (s *UnusedSlabs) leaveOut(ids []uint64, now time.Duration) []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slabs == nil || now-s.since > time.Minute {
		s.since, s.slabs = now, map[uint64]bool{}
	}
	return slices.DeleteFunc(ids, func(id uint64) bool { return s.slabs[id] })
}

func (s *UnusedSlabs) add(ids, but []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		s.slabs[id] = !slices.Contains(but, id)
	}
}

// countLost checks the slabs that nodes have found gone. Most were only wanted too late.
func (in Inspector) countLost(ctx context.Context, reports []*Report) int {
	var gone []uint64
	for _, report := range reports {
		gone = append(gone, report.GetGoneSlabs()...)
	}
	slices.Sort(gone)
	gone = in.Unused.leaveOut(slices.Compact(gone), in.Runtime.Elapsed())
	ctx, cancel := in.Runtime.WithTimeout(ctx, statusTimeout/4)
	defer cancel()
	var needed []uint64
	for ids := range slices.Chunk(gone, inventoryPage) {
		found, err := in.stillNeeded(ctx, ids)
		if needed = append(needed, found...); err != nil {
			break // A silent shard is a problem of its own.
		}
		in.Unused.add(ids, found)
	}
	records, err := in.Meta.Slabs(ctx, needed)
	if err != nil {
		return 0
	}
	return len(slices.DeleteFunc(needed, func(id uint64) bool {
		return records.Found[id] != nil && records.Found[id].State != catalog.SlabState_SLAB_STATE_CONDEMNED
	}))
}

// CountLost counts the lost slabs among those that one node has found gone.
func (in Inspector) CountLost(ctx context.Context, gone []uint64) int {
	if len(gone) == 0 {
		return 0
	}
	return in.countLost(ctx, []*Report{{GoneSlabs: gone}})
}

// stillNeeded returns the slabs in which some shard has live bytes. With an error it
// returns those of the shards that answered.
func (in Inspector) stillNeeded(ctx context.Context, ids []uint64) ([]uint64, error) {
	slabs := make([]*catalog.Slab, len(ids))
	for i, id := range ids {
		slabs[i] = &catalog.Slab{Id: id}
	}
	holdings, err := in.Holdings(ctx, slabs)
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return holdings[id].LiveBytes == 0 }), err
}
