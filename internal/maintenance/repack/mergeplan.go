package repack

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

// Only slabs of one code are merged, whose files will end at about the same time. There are two kinds of merge.
// Anywhere, slabs of under a MiB are merged within minutes. On hard disks, short ones are merged in bulk:
// if possible at one go into a slab that is long enough for good, and otherwise by size tiers. See journal/large-slabs.md.
const (
	// Slabs go together if they end within 1/slabsSpread of the time that they have left. So about half that share of a
	// merged slab's life is dead bytes. The files in them may lie further apart before they are parted.
	slabsSpread, filesSpread = 8, 4
	slabsInAMerge            = 256

	// Small slabs gather until there are gatheredSlabs, or no new one has come for gatheringPause.
	gatheredSlabs  = 12
	gatheringPause = 3 * chunks.LongestSlabAge / 2
	// A slab that will be gone this soon is not worth merging, or not in bulk.
	shortestMergedLife, shortestBulkLife = 10 * time.Minute, 24 * time.Hour

	// These are lengths of each copy or fragment.
	shortCopy, wantedCopy = 32_000_000, 64 << 20
	// A slab is left for settlingPause, in which the ends of growing files leave it, unless no new one has come for quietPause.
	settlingPause, quietPause = time.Hour, 2 * time.Minute
	// What makes no long slab is merged once there are gatheredShort slabs or all is quiet, if the longest grows by bulkGrowth.
	// After staleAfter nothing more is expected, and a little growth will do.
	gatheredShort = 64
	bulkGrowth    = 8
	leastGrowth   = 1.5
	staleAfter    = 24 * time.Hour

	_ = uint64(placement.LongestSlab - wantedCopy - shortCopy) // Asserts that a merge makes one slab.
)

// endOf is when a slab will probably be empty.
func endOf(h *catalog.Hold, now int64) int64 {
	if h.EndsAt > now {
		return h.EndsAt
	}
	return h.Until
}

func endsWithin(h *catalog.Hold, now int64, span time.Duration) bool {
	return time.Duration(endOf(h, now)-now) < span
}

func isSmall(h *catalog.Hold) bool { return h.Weight() < catalog.SmallSlabBytes }

func worthMerging(h *catalog.Hold, now int64) bool {
	return !endsWithin(h, now, shortestBulkLife) || !endsWithin(h, now, shortestMergedLife) && isSmall(h)
}

// endTogether reports whether two ends are within 1/spread of the time that is left to the earlier.
func endTogether(earlier, later, now, spread int64) bool {
	return later-earlier <= max(earlier-now, int64(shortestMergedLife))/spread
}

// partedByEnds cuts files that are sorted by their ends into those that share a new slab. A slab ends with its last file, so the cuts
// are measured from that. Otherwise two of the new slabs could be alike, and would be merged and parted again for ever.
func partedByEnds[T any](sorted []T, end func(T) int64, now int64) (parts [][]T) {
	for rest := sorted; len(rest) > 0; {
		last := end(rest[len(rest)-1])
		first := slices.IndexFunc(rest, func(file T) bool { return endTogether(end(file), last, now, filesSpread) })
		parts, rest = append(parts, rest[first:]), rest[:first]
	}
	slices.Reverse(parts)
	return parts
}

// runsOf cuts slabs that are sorted by their ends into runs that end together with the first.
func runsOf(sorted []*smallSlab, now int64) iter.Seq[[]*smallSlab] {
	return func(yield func([]*smallSlab) bool) {
		for rest := sorted; len(rest) > 0; {
			first, count := endOf(rest[0].Hold, now), 1
			for count < len(rest) && endTogether(first, endOf(rest[count].Hold, now), now, slabsSpread) {
				count++
			}
			if !yield(rest[:count:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}

// alike returns the groups of slabs that may share one, each in the order of their ends.
func alike(slabs []*smallSlab, now int64) (groups [][]*smallSlab) {
	end := func(slab *smallSlab) int64 { return endOf(slab.Hold, now) }
	byCode := map[entry.Code][]*smallSlab{}
	for _, slab := range slabs {
		byCode[slab.Code] = append(byCode[slab.Code], slab)
	}
	for _, code := range slices.Sorted(maps.Keys(byCode)) {
		slices.SortFunc(byCode[code], func(a, b *smallSlab) int { return cmp.Or(cmp.Compare(end(a), end(b)), cmp.Compare(a.Slab, b.Slab)) })
		groups = slices.AppendSeq(groups, runsOf(byCode[code], now))
	}
	return groups
}

// fillings cuts neighbours into sets that each fill a new slab, and returns those that are left over too.
func fillings(slabs []*smallSlab) (sets [][]*smallSlab, rest []*smallSlab) {
	first := 0
	var length, chunkCount int64
	for i, slab := range slabs {
		if i > first && (chunkCount+slab.Chunks > catalog.FullSlabChunks || length+slab.LiveLength() > placement.LongestSlab) {
			sets, first, length, chunkCount = append(sets, slabs[first:i]), i, 0, 0
		}
		if length, chunkCount = length+slab.LiveLength(), chunkCount+slab.Chunks; length >= wantedCopy || i+1-first == slabsInAMerge {
			sets, first, length, chunkCount = append(sets, slabs[first:i+1]), i+1, 0, 0
		}
	}
	return sets, slabs[first:]
}

func sizeOf(slabs []*smallSlab) (length, chunkCount int64) {
	for _, slab := range slabs {
		length, chunkCount = length+slab.LiveLength(), chunkCount+slab.Chunks
	}
	return length, chunkCount
}

// withRest adds what was left over to the last set, if that has the room.
func withRest(sets [][]*smallSlab, rest []*smallSlab) [][]*smallSlab {
	last := slices.Concat(sets[len(sets)-1], rest)
	if length, chunkCount := sizeOf(last); length <= placement.LongestSlab && chunkCount <= catalog.FullSlabChunks {
		sets[len(sets)-1] = last
	}
	return sets
}

// mergePlan is what a plan goes by.
type mergePlan struct {
	now       time.Duration
	shardTime int64
	// heaviest is the most that a slab may weigh.
	heaviest int64
	// shortLength is the length of a copy under which its slab is merged in bulk, or zero.
	shortLength int64
	// crowded is set if the shard has more small slabs than are known, so that none should wait.
	crowded bool
}

type plannedMerge struct {
	slabs []*smallSlab
	bulk  bool
}

// of returns the sets of slabs that are to become one each.
func (p mergePlan) of(known []*smallSlab) (merges []plannedMerge) {
	known = slices.DeleteFunc(known, func(slab *smallSlab) bool {
		return slab.tries >= mostPasses || slab.Sparse || slab.pinned || !worthMerging(slab.Hold, p.shardTime)
	})
	for _, group := range alike(known, p.shardTime) {
		taken := map[*smallSlab]bool{}
		for _, set := range p.inBulk(group) {
			merges = append(merges, plannedMerge{set, true})
			for _, slab := range set {
				taken[slab] = true
			}
		}
		for _, set := range p.small(slices.DeleteFunc(group, func(slab *smallSlab) bool { return taken[slab] || !isSmall(slab.Hold) })) {
			merges = append(merges, plannedMerge{slabs: set})
		}
	}
	return merges
}

func (p mergePlan) anyNew(slabs []*smallSlab, pause time.Duration) bool {
	return slices.ContainsFunc(slabs, func(slab *smallSlab) bool { return p.now-slab.foundAt < pause })
}

func (p mergePlan) small(slabs []*smallSlab) (sets [][]*smallSlab) {
	sortBy(slabs, (*smallSlab).Weight)
	for len(slabs) >= gatheredSlabs || !p.anyNew(slabs, gatheringPause) {
		count := mergeable(slabs, (*smallSlab).Weight, min(p.heaviest/2, planBytes), leastGrowth)
		if count == 0 {
			break
		}
		sets, slabs = append(sets, slabs[:count]), slabs[count:]
	}
	return sets
}

func (p mergePlan) inBulk(group []*smallSlab) [][]*smallSlab {
	age := func(slab *smallSlab) time.Duration { return time.Duration(p.shardTime - slab.MadeAt) }
	anyYounger := func(than time.Duration) bool {
		return slices.ContainsFunc(group, func(slab *smallSlab) bool { return age(slab) < than })
	}
	quiet := !anyYounger(quietPause)
	sets, rest := fillings(slices.DeleteFunc(slices.Clone(group), func(slab *smallSlab) bool {
		unsettled := !quiet && !p.crowded && age(slab) < settlingPause
		return unsettled || !slab.ShorterThan(p.shortLength) || endsWithin(slab.Hold, p.shardTime, shortestBulkLife)
	}))
	if !quiet && len(rest) < gatheredShort {
		return sets
	}
	if length, _ := sizeOf(rest); quiet && length >= shortCopy*5/4 {
		return append(sets, rest)
	} else if quiet && len(sets) > 0 {
		return withRest(sets, rest)
	}
	growth := float64(bulkGrowth)
	if !anyYounger(staleAfter) {
		growth = leastGrowth
	}
	sortBy(rest, (*smallSlab).LiveLength)
	if count := mergeable(rest, (*smallSlab).LiveLength, wantedCopy, growth); count > 0 {
		sets = append(sets, rest[:count])
	}
	return sets
}

func sortBy(slabs []*smallSlab, size func(*smallSlab) int64) {
	slices.SortFunc(slabs, func(a, b *smallSlab) int { return cmp.Or(cmp.Compare(size(a), size(b)), cmp.Compare(a.Slab, b.Slab)) })
}

// mergeable returns how many of the smallest slabs to merge: as many as make the largest of them grow by some factor.
// So a byte is rewritten only a few times.
func mergeable(bySize []*smallSlab, size func(*smallSlab) int64, most int64, growth float64) (count int) {
	sum := int64(0)
	for i, slab := range bySize[:min(len(bySize), slabsInAMerge)] {
		if sum += size(slab); sum > most {
			break
		}
		if i > 0 && float64(sum) >= growth*float64(size(slab)) {
			count = i + 1
		}
	}
	return count
}
