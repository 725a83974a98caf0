package repack

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

// Merging and cleaning both move all that lives in some slabs into new ones, by ordinary swaps. That deletes nothing:
// the old slabs go as any do whose last byte has died. So it may stop at any point.
const (
	relocationsAtOnce = 4
	// All repackers together write this much to each store in bulk. That takes a hard disk of 15 TB through in 18 days.
	bulkBytesPerHardDisk, bulkBytesPerSSD = 10e6, 40e6
	// reachMemory is how long a repacker goes by a slab that it was too slow to fill.
	reachMemory = 24 * time.Hour
)

// relocation is some slabs of one code, which are to become one.
type relocation struct {
	holds []*catalog.Hold
	// bulk is set if it may be of hundreds of megabytes.
	bulk bool
	// narrowest is the code below which it leaves an extent where it is, should a store fill or fail meanwhile.
	narrowest entry.Code
}

type relocator struct {
	*Repacker
	turns, bulkTurns *flow.Limit
	pace             flow.Rate
	// reach is how long the copies of its last slab got before that had to be left for its age, and is valid until reachEnd.
	reach, reachEnd atomic.Int64
}

func (r *Repacker) newRelocator() *relocator {
	return &relocator{Repacker: r, turns: flow.NewSemaphore(r.rt, relocationsAtOnce), bulkTurns: flow.NewSemaphore(r.rt, relocationsAtOnce)}
}

// forHardDisks reports whether slabs are to be long. An SSD does not mind short files, and rewriting wears it.
func (r *relocator) forHardDisks() bool {
	nodes := r.meta.Roster()
	return placement.OnHardDisks(nodes) && placement.ShortestSlabLimit(nodes) == placement.LongestSlab
}

// hasLeisure lets new files come first, and the making of room in a full cluster.
func (r *relocator) hasLeisure(shard uint32) bool {
	return !placement.Full(r.meta.Roster()) && r.throttle.overdue(shard) <= unthrottledAfter
}

// mayMoveInBulk is asked before each relocation, as a plan can take hours.
func (r *relocator) mayMoveInBulk(name string, shard uint32, code entry.Code) bool {
	nodes := r.meta.Roster()
	return rank(nodes, name, shard) == 0 && r.hasLeisure(shard) && bulkWaitsFor(nodes, code) == ""
}

// keepsWidth is asked before a merge, which no promise calls for. A stripe may be wider than the hard disks allow.
func (r *relocator) keepsWidth(code entry.Code) bool {
	return placement.RepackCode(r.meta.Roster()) >= code
}

// bulkWaitsFor says what must come before slabs of a code are rewritten in bulk, if anything.
func bulkWaitsFor(nodes *roster.Roster, code entry.Code) string {
	switch {
	case len(nodes.AwayZones()) > 0:
		return "the zone that is away"
	case placement.Full(nodes):
		return "room on the stores"
	case lacksStoresFor(nodes, min(code, placement.LastingColdCode(nodes))):
		return "enough stores to write stripes as wide as before"
	case placement.AllEmptiedAt(nodes) != 0:
		return "a store that has not started on an empty folder or an old copy"
	}
	return repacksWaitFor(nodes)
}

func repacksWaitFor(nodes *roster.Roster) string {
	if !slices.ContainsFunc(nodes.WithRole(config.Repacker), (*roster.Node).Serving) {
		return "a repacker"
	}
	return ""
}

// lacksStoresFor reports whether a code awaits stores that are down or marked. Full ones are not waited for, as only rewriting frees them.
func lacksStoresFor(nodes *roster.Roster, code entry.Code) bool {
	repacked := placement.RepackCode(nodes)
	return repacked < code && (placement.ServingCode(nodes) < code || repacked < placement.ColdCode(nodes))
}

// shortLength is shortCopy, or less on a slow link. That would otherwise merge its own output for ever.
func (r *relocator) shortLength() int64 {
	if int64(r.rt.Elapsed()) < r.reachEnd.Load() {
		return min(shortCopy, r.reach.Load()/2)
	}
	return shortCopy
}

// relocate tries once to move each extent. Files that will end far apart get different slabs.
func (r *relocator) relocate(ctx context.Context, shard uint32, what relocation) (failure error) {
	turns := r.turns
	if what.bulk {
		turns = r.bulkTurns
	}
	turn, err := turns.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	if err := r.session.Ensure(ctx, shard); err != nil {
		return err
	}
	var ids []uint64
	var residents []*catalog.BackRef
	for _, hold := range what.holds {
		ids = append(ids, hold.Slab)
		if err := r.eachPageOfResidents(ctx, shard, hold.Slab, func(page []*catalog.BackRef) error {
			residents = append(residents, page...)
			return nil
		}); err != nil {
			return err
		}
	}
	if what.bulk && len(residents) > 0 {
		r.keepPace(ctx, what.holds)
	}
	for _, run := range partedByEnds(joined(residents), (*catalog.BackRef).GetEndsAt, r.rt.Now().UnixNano()) {
		failure = errors.Join(failure, r.moveTogether(ctx, shard, run, ids, what))
	}
	return failure
}

// keepPace waits until some slabs may be moved in bulk.
func (r *relocator) keepPace(ctx context.Context, holds []*catalog.Hold) {
	var bytes int64
	for _, hold := range holds {
		bytes += hold.LiveLength() * int64(hold.Code.Width())
	}
	nodes, perStore := r.meta.Roster(), bulkBytesPerSSD
	if placement.OnHardDisks(nodes) {
		perStore = bulkBytesPerHardDisk
	}
	cost := flow.Cost(bytes, perStore*float64(len(placement.BulkStores(nodes)))/float64(max(nodes.Count(config.Repacker), 1)))
	task.Sleep(ctx, r.rt, r.pace.Reserve(r.rt.Elapsed(), cost))
}

// joined makes one range of those of a file that touch, and sorts them by their ends. Files that end together stay in the order of their making.
func joined(residents []*catalog.BackRef) (ranges []*catalog.BackRef) {
	slices.SortFunc(residents, func(a, b *catalog.BackRef) int {
		return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.FileOffset, b.FileOffset))
	})
	for _, next := range residents {
		if i := len(ranges) - 1; i >= 0 && ranges[i].File == next.File && next.FileOffset <= ranges[i].FileOffset+ranges[i].Length {
			ranges[i].Length = max(ranges[i].Length, next.FileOffset+next.Length-ranges[i].FileOffset)
		} else {
			ranges = append(ranges, next.CloneVT())
		}
	}
	slices.SortStableFunc(ranges, func(a, b *catalog.BackRef) int { return cmp.Compare(a.EndsAt, b.EndsAt) })
	return ranges
}

// moveTogether moves what some ranges have in some slabs into a slab of its own. An unreadable chunk holds up no other.
func (r *relocator) moveTogether(ctx context.Context, shard uint32, residents []*catalog.BackRef, slabs []uint64, what relocation) (failure error) {
	var swaps []*swap
	byCode, began := map[entry.Code]*chunks.SlabWriter{}, r.rt.Elapsed()
	move := mover(func(answer *catalog.Answer, x *entry.Extent) *swap {
		s := r.newMove(answer, x, Tiered)
		if s.code < what.narrowest {
			return nil
		}
		if byCode[s.code] == nil {
			byCode[s.code] = r.chunks.NewPackWriter(s.code, shard)
		}
		s.slabWriter, s.verbatim, s.bulk = byCode[s.code], s.mayBeVerbatim(r.chunks.LongestChunk()), what.bulk
		swaps = append(swaps, s)
		return s
	}).from(slabs)
	for ranges := rangesOf(residents); len(ranges) > 0; {
		var err error
		ranges, err = r.moveOut(ctx, shard, ranges, roundSwaps, move)
		failure = cmp.Or(failure, err)
		if _, unread := errors.AsType[*chunks.ReadError](err); err != nil && !unread {
			failure = err
			break
		}
	}
	for _, code := range slices.Sorted(maps.Keys(byCode)) {
		byCode[code].Close()
	}
	if what.bulk && failure == nil {
		r.noteReach(swaps, r.rt.Elapsed()-began)
	}
	return failure
}

func (r *relocator) noteReach(swaps []*swap, took time.Duration) {
	var longest int64
	for _, s := range swaps {
		for _, chunk := range s.request.Chunks {
			longest = max(longest, chunk.End)
		}
	}
	if longest >= 2*shortCopy {
		r.reachEnd.Store(0)
	} else if took > chunks.LongestSlabAge && longest > 0 {
		r.reach.Store(longest)
		r.reachEnd.Store(int64(r.rt.Elapsed() + reachMemory))
	}
}
