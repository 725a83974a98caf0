package repack

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/storage/chunks"
)

// missedBy tells the extents of which a read lacks bytes, or times that a later read may get.
func (s *swap) missedBy(unread *chunks.ReadError) func(*entry.Extent) bool {
	return func(x *entry.Extent) bool {
		if s.verbatim {
			return unread.Missed(x.Chunk)
		}
		return !unread.DropMissed(s.indexes, Range{x}) || !unread.FilledAll(x)
	}
}

// times returns when the swap's bytes were first written.
func (s *swap) times() timeindex.Index {
	var b timeindex.Builder
	from, to := s.request.From, s.request.To
	for _, x := range s.extents {
		if x.Offset < from || x.End() > to {
			x = x.Clip(from, to)
		}
		s.indexes.Extend(&b, from, x)
	}
	return b.Index()
}

// roomFor returns what each chunk of a swap leaves free for its time index. More than an eighth would make it shorter than a large extent.
func roomFor(times timeindex.Index, longestChunk int) int {
	const firstRunBytes = 8 // A part's first run may take more than it did in the whole.
	if hull := times.Hull(); hull.First == hull.Last && !saysMoreThanItsSeconds(times) {
		return 0
	}
	return min(len(times)+firstRunBytes, longestChunk/8)
}

// date puts an index behind the output's bytes, unless its first and last second say as much.
func (o *output) date() {
	hull := o.index.Hull()
	o.times = &entry.ChunkTimes{FirstSecond: hull.First, FurtherSeconds: uint32(hull.Last - hull.First)}
	if saysMoreThanItsSeconds(o.index) {
		o.stored, o.times.IndexLength = slices.Concat(o.stored, o.index), uint32(len(o.index))
	}
}

// saysMoreThanItsSeconds reports whether an index has several runs, or a hole.
func saysMoreThanItsSeconds(index timeindex.Index) bool {
	hull := index.Hull()
	return hull.Hole || !slices.Equal(index, timeindex.Of(hull))
}
