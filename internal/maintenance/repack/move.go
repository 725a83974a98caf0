package repack

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// moveResidents tries once to move each extent that lives in a slab. It reports whether it has found that empty.
func (r *Repacker) moveResidents(ctx context.Context, shard uint32, slab uint64, move mover) (empty bool, _ error) {
	empty = true
	err := r.eachPageOfResidents(ctx, shard, slab, func(residents []*catalog.BackRef) (err error) {
		empty = false
		for ranges := rangesOf(residents); len(ranges) > 0 && err == nil; {
			ranges, err = r.moveOut(ctx, shard, ranges, looksAtOnce, move.from([]uint64{slab}))
		}
		return err
	})
	return empty && err == nil, err
}

// eachPageOfResidents visits nothing if no byte of the slab lives.
func (r *Repacker) eachPageOfResidents(ctx context.Context, shard uint32, slab uint64, visit func([]*catalog.BackRef) error) error {
	for after, more := uint64(0), true; more; {
		answer, err := r.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Residents{Residents: &catalog.Residents{Slab: slab, After: after}}})
		if !slices.ContainsFunc(answer.GetHolds(), lives) {
			return err
		}
		if err = visit(answer.Residents); err != nil {
			return err
		}
		after, more = answer.LastId, answer.More
	}
	return nil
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

// from leaves the extents alone that lie in none of some slabs.
func (move mover) from(slabs []uint64) mover {
	return func(answer *catalog.Answer, x *entry.Extent) *swap {
		if !slices.Contains(slabs, x.Chunk.Slab) {
			return nil
		}
		return move(answer, x)
	}
}

// moveOut moves extents of the first few of some ranges, and returns the ranges that are left.
func (r *Repacker) moveOut(ctx context.Context, shard uint32, ranges []*catalog.FileQuery, most int, move mover) (left []*catalog.FileQuery, err error) {
	room, err := r.roomForWindows(ctx, "moves", min(len(ranges), looksAtOnce)*catalog.MaxPage) // They need not wait behind a backlog of files.
	if err != nil {
		return nil, err
	}
	defer room.Release()
	j, left := &job{}, ranges
	for taken := 0; taken < min(most, len(ranges)) && len(j.swaps) < roundSwaps; taken += looksAtOnce {
		cover := r.session.BeginRead(shard)
		defer cover.End()
		count := min(len(left), looksAtOnce)
		answers, err := r.look(ctx, shard, cover, left[:count])
		if err != nil {
			return nil, err
		}
		left = left[count:]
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
	}
	keepRoomFor(&room, 2*len(j.swaps)) // Each extent has a swap of its own.
	if err = r.carryOut(ctx, shard, []*job{j}); j.starved() {
		return nil, errStarved
	}
	return left, err
}

// newMove returns a swap after which an extent takes no more room than before. So what is striped stays
// so even if its file has turned hot. Such a file is in the queue, and gets its copies once there is room.
func (r *Repacker) newMove(answer *catalog.Answer, x *entry.Extent, effort Effort) *swap {
	s := r.newSwap(answer, Range{x}, entry.Code_CODE_COPIES, effort)
	s.request.BytesOnly = r.allowsByteSwaps()
	if x.Chunk.Code.Striped() || s.tier == entry.Tier_TIER_COLD {
		s.code = r.coldCode(effort)
	}
	if x.Chunk.Cold {
		s.tier = entry.Tier_TIER_COLD // It compresses harder.
	}
	return s
}
