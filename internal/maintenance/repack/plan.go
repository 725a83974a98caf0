package repack

import (
	"cmp"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/placement"
)

const (
	// planBytes bounds what one window's swaps copy. Each recent refusal halves it,
	// down to leastPlanBytes, and quarters the extents that are looked at.
	planBytes      = 32 << 20
	leastPlanBytes = 2 * catalog.LargeExtent
	leastExtents   = 4

	// largeHole is a hole that is left open. A smaller one is filled with zeros.
	largeHole = 1 << 20
	// tailExtents is how many small extents may gather at a file's end.
	tailExtents = 20

	hotSpotAge   = time.Second
	mostHotSpots = 8
)

// Window is a bounded run of a file's extents, at one moment.
type Window struct {
	Entry   *entry.Entry
	From    int64
	Extents []*entry.Extent
	// More is set if extents follow.
	More bool
	// Sparse holds the slabs that are being emptied.
	Sparse map[uint64]bool
	// Code is what new chunks will be in.
	Code entry.Code
	// LongestChunk is the length at which they will be cut, or zero if that is no concern.
	LongestChunk int64
	// Now is the shard's time.
	Now int64
	// AllEmptiedAt tells which extents must stay where they are: see placement.MustStay.
	AllEmptiedAt uint64
	// Lost, if it is set, tells which extents stay because they cannot be read.
	Lost func(*entry.Extent) bool
	// HotAfter, if not zero, makes hot spots of all staged extents that were written later.
	HotAfter int64
	// Narrowings is what a thorough plan has in place of the file's recent refusals.
	Narrowings uint32
	// Indexed is set if the file's chunks are to have an index of their lines, of at least IndexEdition.
	Indexed      bool
	IndexEdition uint32
}

// Range is consecutive extents, to be rewritten by one swap.
type Range []*entry.Extent

// From is where the range begins in the file.
func (r Range) From() int64 { return r[0].Offset }

// To is where the range ends in the file.
func (r Range) To() int64 { return r[len(r)-1].End() }

// Length counts the holes too.
func (r Range) Length() int64 { return r.To() - r.From() }

// Plan is what to do about a window.
type Plan struct {
	Ranges []Range
	// Cursor is where the next window begins, or zero if this one reached the end.
	Cursor int64
	// Tail is where the small extents at the file's end will begin.
	Tail int64
	// Incomplete is set if something was left for another pass.
	Incomplete bool
	// Waits is set if that includes extents which are lost, or must stay until a store is trusted.
	Waits bool
}

// Effort says how far a plan goes with the small extents at a file's end.
type Effort int

const (
	// Tiered lets them gather, and merges like with like: more appends may come.
	Tiered Effort = iota
	// Thorough makes them one.
	Thorough
	// Freeing is for a full cluster. It moves only staged extents, for which the stores have reserved room.
	Freeing
	// FreeingAsCopies is Freeing once stripes have long found no room: they need more stores than copies do.
	FreeingAsCopies
)

// frees reports whether the effort may use the stores' emergency space.
func (e Effort) frees() bool { return e == Freeing || e == FreeingAsCopies }

// NewPlan decides which ranges to rewrite. Once a file has had its plans, no
// extent is staged, in a sparse slab or in the wrong tier, no two small extents are neighbours except
// at the end, and there are at most tailExtents of those.
func NewPlan(w Window, effort Effort) Plan {
	plan := w.planAround(func(*entry.Extent) bool { return false }, effort)
	stays := func(x *entry.Extent) bool {
		return placement.MustStay(x.Chunk, w.AllEmptiedAt) || w.Lost != nil && w.Lost(x)
	}
	if slices.ContainsFunc(plan.Ranges, func(r Range) bool { return slices.ContainsFunc(r, stays) }) {
		plan = w.planAround(stays, effort)
		plan.Incomplete, plan.Waits = true, true
	}
	return plan
}

// planAround leaves out the hot spots, and the extents that stay.
func (w Window) planAround(stays func(*entry.Extent) bool, effort Effort) Plan {
	refusals := w.Narrowings
	if effort != Thorough {
		refusals = w.Entry.GetProgress().GetRefusals()
	}
	budget := max(int64(planBytes)>>refusals, leastPlanBytes)
	if most := max(catalog.MaxPage>>(2*refusals), leastExtents); len(w.Extents) > most {
		w.Extents, w.More = w.Extents[:most], true
	}
	plan, planned := Plan{Tail: w.From}, int64(0)
	hot := w.hotSpots(effort)
	skipped := func(x *entry.Extent) bool {
		return stays(x) || slices.Contains(hot, x) || w.HotAfter != 0 && x.Chunk.Staged && x.WrittenAt > w.HotAfter
	}
	for rest := w.Extents; len(rest) > 0; {
		if skipped(rest[0]) {
			if len(rest) == 1 && w.More {
				plan.Cursor = rest[0].End()
			}
			rest, plan.Incomplete = rest[1:], true
			continue
		}
		run := w.nextRun(rest, budget, skipped)
		rest = rest[len(run):]
		last, grows := len(rest) == 0, run.Length() < w.largeExtent()
		plan.Tail = run.To()
		if last && grows {
			plan.Tail = run.From()
		}
		var ranges []Range
		switch {
		case last && grows && !w.More && effort != Thorough:
			ranges = w.mergeTail(run)
		case len(run) > 1 || w.mustMove(run[0]):
			ranges = []Range{run}
		}
		if effort.frees() {
			ranges = plan.keepStaged(ranges)
		}
		for _, r := range ranges {
			plan.Ranges, planned = append(plan.Ranges, r), planned+r.Length()
		}
		if last && w.More || !last && planned >= budget {
			// A small extent is met again, to be merged with what follows it.
			plan.Cursor = max(plan.Tail, 1)
			if effort.frees() && plan.Tail < run.To() {
				// This run has not become one extent, so the next window would be the same again.
				plan.Cursor, plan.Incomplete = run.To(), true
			}
			break
		}
	}
	return plan
}

// keepStaged cuts ranges down to their runs of staged extents, and leaves the rest for another pass.
func (p *Plan) keepStaged(ranges []Range) (kept []Range) {
	for _, r := range ranges {
		for i, x := range r {
			switch {
			case !x.Chunk.Staged:
				p.Incomplete = true
			case i > 0 && r[i-1].Chunk.Staged:
				kept[len(kept)-1] = append(kept[len(kept)-1], x)
			default:
				kept = append(kept, Range{x})
			}
		}
	}
	return kept
}

// hotSpots returns the extents that were overwritten a moment ago, such as a log's
// header. They would refuse every swap of the extents beside them. Where there are
// many, no place is safer than another, and narrowing has to do.
func (w Window) hotSpots(effort Effort) (hot []*entry.Extent) {
	for i := 1; i < len(w.Extents); i++ {
		if x := w.Extents[i-1]; x.Chunk.Staged && x.WrittenAt > w.Extents[i].WrittenAt && w.Now-x.WrittenAt < int64(hotSpotAge) {
			hot = append(hot, x)
		}
	}
	if effort == Thorough || len(hot) > mostHotSpots {
		return nil
	}
	return hot
}

// largeExtent is below all lengths that cutting a range can give, or those pieces would be merged for ever.
func (w Window) largeExtent() int64 {
	return min(catalog.LargeExtent, cmp.Or(w.LongestChunk*7/16, catalog.LargeExtent))
}

func (w Window) large(x *entry.Extent) bool { return x.Length >= w.largeExtent() }

// mustMove leaves a cold file's stripes alone that are wider than new ones could be.
func (w Window) mustMove(x *entry.Extent) bool {
	thawed := x.Chunk.Code.Striped() && w.Entry.GetTier() == entry.Tier_TIER_HOT
	return x.Chunk.Staged || w.Sparse[x.Chunk.Slab] || x.Chunk.Code < w.Code || thawed || w.wouldShrink(x) || w.lacksIndex(x) || len(x.Times) > entry.LongestSettledTimes
}

// wouldShrink is true of an upload that looked compressible, and once of each extent
// of a cold file but the large ones that did not compress. So the small extents that
// a slow log has gathered become one when it goes cold.
func (w Window) wouldShrink(x *entry.Extent) bool {
	cooled := w.Entry.GetTier() == entry.Tier_TIER_COLD && !x.Chunk.Cold
	return x.Chunk.Compressible || cooled && (!w.large(x) || x.Chunk.Compression != nil)
}

// nextRun returns one large extent, or small ones up to the next large extent, the
// next large hole, the next that is skipped, or the limit.
func (w Window) nextRun(extents []*entry.Extent, limit int64, skipped func(*entry.Extent) bool) Range {
	run := Range(extents[:1])
	for !w.large(run[0]) && len(run) < len(extents) && run.Length() < limit {
		if next := extents[len(run)]; w.large(next) || next.Offset-run.To() >= largeHole || skipped(next) {
			break
		}
		run = extents[:len(run)+1]
	}
	return run
}

// mergeTail merges each group of extents that must move. If that
// leaves too many extents, it also merges the newest.
func (w Window) mergeTail(run Range) (ranges []Range) {
	var starts []int
	for i, x := range run {
		if i == 0 || !w.mustMove(x) || !w.mustMove(run[i-1]) {
			starts = append(starts, i)
		}
	}
	starts = append(starts, len(run))
	pieces := make([]Range, len(starts)-1)
	for i := range pieces {
		pieces[i] = run[starts[i]:starts[i+1]]
	}
	merged := len(pieces)
	if len(pieces) > tailExtents {
		merged = firstToMerge(pieces)
	}
	for _, piece := range pieces[:merged] {
		if w.mustMove(piece[0]) {
			ranges = append(ranges, piece)
		}
	}
	if merged < len(pieces) {
		ranges = append(ranges, run[starts[merged]:])
	}
	return ranges
}

// firstToMerge returns the oldest extent that is small beside all that follows it.
// Merging from there multiplies its size, so a byte is rewritten only a few times
// on its way to a large extent.
func firstToMerge(pieces []Range) int {
	const growth = 4
	end := pieces[len(pieces)-1].To()
	for i, piece := range pieces[:tailExtents-1] {
		if growth*piece.Length() <= end-piece.To() {
			return i
		}
	}
	return 0
}
