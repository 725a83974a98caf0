package repack

import (
	"context"
	"maps"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// verify goes through a shard's files, and strikes from some slabs' copies those that lack a true byte of them. It notes the slabs that have unreadable bytes.
// It writes nothing, so it needs no room. It holds no lease either, as a slab that goes meanwhile needs no copies.
func (r *rescuer) verify(ctx context.Context, shard uint32, slabs []uint64, copies map[uint64][]*catalog.Copy, unreadable map[uint64]bool) (err error) {
	// An extent that went from one file to another during a walk may have been missed. A client's delete looks the same, and is no reason for a rescue.
	for pass := 0; pass < mostPasses && len(slabs) > 0; pass++ {
		if slabs, err = r.verifyOnce(ctx, shard, slabs, copies, unreadable); err != nil {
			return err
		}
	}
	for _, id := range slabs {
		delete(copies, id)
	}
	return nil
}

// verifyOnce returns the slabs of which it has seen more or fewer bytes than lived when it began.
func (r *rescuer) verifyOnce(ctx context.Context, shard uint32, slabs []uint64, copies map[uint64][]*catalog.Copy, unreadable map[uint64]bool) (changed []uint64, _ error) {
	answer, err := r.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Holds{Holds: &catalog.SlabIDs{Ids: slabs}}})
	if err != nil {
		return nil, err
	}
	unseenBytes := map[uint64]int64{}
	for _, hold := range answer.Holds {
		unseenBytes[hold.GetSlab()] = hold.GetLiveBytes()
	}
	for cursor := (&catalog.Audit{}); cursor != nil; cursor = answer.NextAudit {
		query := &catalog.Audit{File: cursor.File, Offset: cursor.Offset, Slabs: slabs}
		if answer, err = r.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Audit{Audit: query}}); err != nil {
			return nil, err
		}
		bySlab := map[uint64][]*entry.Extent{}
		for _, x := range answer.Extents {
			unseenBytes[x.Chunk.Slab] -= x.Length
			bySlab[x.Chunk.Slab] = append(bySlab[x.Chunk.Slab], x)
		}
		for _, id := range slices.Sorted(maps.Keys(bySlab)) {
			turn, err := r.rounds.Acquire(ctx, flow.NoKey, r.memory.Rounds/roundsAtOnce)
			if err != nil {
				return nil, err
			}
			proved, missed := r.chunks.TrueCopies(ctx, bySlab[id], copies[id])
			copies[id], unreadable[id] = proved, unreadable[id] || missed
			turn.Release()
		}
	}
	return slices.DeleteFunc(slices.Clone(slabs), func(id uint64) bool { return unseenBytes[id] == 0 }), nil
}
