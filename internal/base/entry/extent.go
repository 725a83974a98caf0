package entry

import (
	"slices"

	"fernhill.example/quarry/internal/base/timeindex"
)

// A file's layout is its extents in order of offset. They never overlap, none
// is empty, and what lies between them reads as zeros.

// End is the offset in the file just past the extent.
func (x *Extent) End() int64 { return x.Offset + x.Length }

// Clip returns the part of the extent that lies in [from, to) of the file, or
// nil if there is none.
func (x *Extent) Clip(from, to int64) *Extent {
	from, to = max(from, x.Offset), min(to, x.End())
	if from >= to {
		return nil
	}
	part := &Extent{Offset: from, Length: to - from, Skip: x.Skip + from - x.Offset, Chunk: x.Chunk, WrittenAt: x.WrittenAt, Times: x.Times}
	if len(x.Times) > 0 && part.Length < x.Length {
		part.Times = timeindex.Index(x.Times).Cursor().Slice(from-x.Offset, to-x.Offset)
	}
	return part
}

// Slabs returns the slabs that extents point into, each once, in order of id.
func Slabs(extents []*Extent) []uint64 {
	var slabs []uint64
	for _, x := range extents {
		if len(slabs) == 0 || slabs[len(slabs)-1] != x.Chunk.Slab {
			slabs = append(slabs, x.Chunk.Slab)
		}
	}
	slices.Sort(slabs)
	return slices.Compact(slabs)
}
