package entry

import (
	"iter"

	"fernhill.example/quarry/internal/base/timeindex"
)

// The first of these that an extent has says when its bytes were first written:
//
//	Extent.Times      after an overwrite, a restore or the completion of an upload, until the next repack
//	Chunk.Times       after a repack: the first and the last second, and an index behind the chunk's data
//	Extent.WrittenAt  after an append or a put

// LongestSettledTimes is how long Extent.Times may be and stay in the metadata. A repack moves longer ones into a chunk.
const LongestSettledTimes = 14

// DataLength is the chunk's stored length without its indexes.
func (c *Chunk) DataLength() int64 { return c.TimeIndexFrom() - int64(c.Lines.GetLength()) }

// TimeIndexFrom is where the time index begins in the chunk's stored bytes.
func (c *Chunk) TimeIndexFrom() int64 { return c.Length - int64(c.Times.GetIndexLength()) }

// HasTimeIndex reports whether the extent's exact times lie on the stores.
func (x *Extent) HasTimeIndex() bool { return len(x.Times) == 0 && x.Chunk.Times.GetIndexLength() > 0 }

// Hull is what the metadata knows of all of the extent's bytes.
func (x *Extent) Hull() timeindex.Run {
	if len(x.Times) > 0 {
		return timeindex.Index(x.Times).Hull()
	} else if t := x.Chunk.Times; t != nil {
		return timeindex.Run{Length: x.Length, First: t.FirstSecond, Last: t.FirstSecond + int64(t.FurtherSeconds)}
	}
	return timeindex.Between(x.Length, x.WrittenAt, x.WrittenAt)
}

// ChunkPlace tells a chunk from all others.
type ChunkPlace struct {
	Slab   uint64
	Offset int64
}

// Place returns where the chunk begins.
func (c *Chunk) Place() ChunkPlace { return ChunkPlace{c.Slab, c.Offset} }

// TimeIndexes has those of some chunks. A chunk that is missing counts as written at any time between its first second and its last.
type TimeIndexes map[ChunkPlace]*timeindex.Cursor

// Runs yields the times of an extent's bytes.
func (indexes TimeIndexes) Runs(x *Extent) iter.Seq[timeindex.Run] {
	return func(yield func(timeindex.Run) bool) {
		switch {
		case len(x.Times) > 0:
			timeindex.Index(x.Times).Runs()(yield)
		case x.HasTimeIndex() && indexes[x.Chunk.Place()] != nil:
			indexes[x.Chunk.Place()].Runs(x.Skip, x.Skip+x.Length)(yield)
		default:
			yield(x.Hull())
		}
	}
}

// Extend adds an extent, and the hole before it, to an index that begins at an offset in the file.
func (indexes TimeIndexes) Extend(b *timeindex.Builder, origin int64, x *Extent) {
	for r := range indexes.Runs(x) {
		b.Add(timeindex.Run{Length: x.Offset - origin - b.Length(), First: r.First, Last: r.Last, Hole: true})
		b.Add(r)
	}
}

// Date gives extents their parts of an index that begins at an offset in the file. An empty index changes nothing.
func Date(extents []*Extent, times *timeindex.Cursor, origin int64) {
	for _, x := range extents {
		if part := times.Slice(x.Offset-origin, x.End()-origin); part != nil {
			x.Times = part
		}
	}
}
