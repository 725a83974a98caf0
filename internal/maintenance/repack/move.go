package repack

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// moveResidents tries once to move each extent that lives in some slabs. It reports whether it has found them all empty.
func (r *Repacker) moveResidents(ctx context.Context, shard uint32, slabs []uint64, move mover) (empty bool, err error) {
	moveResident := func(answer *catalog.Answer, x *entry.Extent) *swap {
		if !slices.Contains(slabs, x.Chunk.Slab) {
			return nil
		}
		return move(answer, x)
	}
	var ranges []*catalog.FileQuery
	moveAllBut := func(left int) {
		for len(ranges) > left && err == nil {
			ranges, err = r.moveOut(ctx, shard, ranges, moveResident)
		}
	}
	empty = true
	for _, slab := range slabs {
		for after, more := uint64(0), true; more && err == nil; {
			query := &catalog.Query{Kind: &catalog.Query_Residents{Residents: &catalog.Residents{Slab: slab, After: after}}}
			var answer *catalog.Answer
			if answer, err = r.meta.Ask(ctx, shard, query); !slices.ContainsFunc(answer.GetHolds(), lives) {
				break
			}
			empty, ranges = false, append(ranges, rangesOf(answer.Residents)...)
			moveAllBut(looksAtOnce - 1) // The rest share a round with those that follow.
			after, more = answer.LastId, answer.More
		}
	}
	moveAllBut(0)
	return empty && err == nil, err
}

func lives(h *catalog.Hold) bool { return h.GetLiveBytes() > 0 }

func rangesOf(residents []*catalog.BackRef) (ranges []*catalog.FileQuery) {
	for _, resident := range residents {
		ranges = append(ranges, &catalog.FileQuery{Target: byID(resident.File), From: resident.FileOffset, To: resident.FileOffset + resident.Length})
	}
	return ranges
}

// mover returns the swap that moves an extent, or nil if it may stay.
type mover func(*catalog.Answer, *entry.Extent) *swap

// moveOut moves extents of the first of some ranges, and returns the ranges that are left.
func (r *Repacker) moveOut(ctx context.Context, shard uint32, ranges []*catalog.FileQuery, move mover) (left []*catalog.FileQuery, err error) {
	cover := r.session.BeginRead(shard)
	defer cover.End()
	count := min(len(ranges), looksAtOnce)
	answers, err := r.look(ctx, shard, cover, ranges[:count])
	if err != nil {
		return nil, err
	}
	j, left := &job{}, ranges[count:]
	for _, answer := range answers {
		for _, x := range answer.Extents {
			if s := move(answer, x); s != nil {
				j.swaps = append(j.swaps, s)
			}
		}
		if answer.More {
			left = append(left, &catalog.FileQuery{Target: byID(answer.Entry.Id), From: Range(answer.Extents).To(), To: answer.To})
		}
	}
	if err = r.carryOut(ctx, shard, []*job{j}); j.starved() {
		return nil, errStarved
	}
	return left, err
}

// newMove returns a swap after which an extent takes no more room than before. So what is striped stays
// so even if its file has turned hot. Such a file is in the queue, and gets its copies once there is room.
func (r *Repacker) newMove(answer *catalog.Answer, x *entry.Extent, effort Effort) *swap {
	s := r.newSwap(answer, Range{x}, entry.Code_CODE_COPIES, effort)
	if x.Chunk.Code.Striped() || s.tier == entry.Tier_TIER_COLD {
		s.code = r.coldCode(effort)
	}
	if x.Chunk.Cold {
		s.tier = entry.Tier_TIER_COLD // It compresses harder.
	}
	return s
}
