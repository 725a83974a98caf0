package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
)

// layoutEditor changes which extents a file consists of, and keeps the holds on their slabs in step.
// It queues the work that one log entry cannot afford (edit.go, truncate.go). Its callers save the entry.
type layoutEditor struct {
	*core
	pages   *pageTable
	holds   *holdTable
	repacks *repackScheduler
}

func totalLength(chunks []*NewChunk) (length int64) {
	for _, c := range chunks {
		length += c.Chunk.PlainLength()
	}
	return length
}

func chunksWellFormed(chunks []*NewChunk) bool {
	const longestChunk = 1 << 30
	for _, c := range chunks {
		if length := c.GetChunk().GetLength(); length <= 0 || length > longestChunk || c.Chunk.Offset < 0 || !c.Chunk.Code.Known() {
			return false
		}
		if t := c.Chunk.Times; c.Chunk.DataLength() <= 0 || t != nil && (t.IndexLength > timeindex.MaxBytes || t.FirstSecond < 0) {
			return false
		}
		if blocks := c.Chunk.Compression; blocks != nil && (!blocks.Describes(c.Chunk.DataLength()) || c.Chunk.PlainLength() > longestChunk) {
			return false
		}
	}
	return true
}

// lay turns new chunks into extents, one after another from an offset on, and takes
// holds for them. The caller stores them.
func (l *layoutEditor) lay(e *entry.Entry, offset int64, writer uint64, chunks []*NewChunk, writtenAt int64) []*entry.Extent {
	extents := make([]*entry.Extent, len(chunks))
	for i, c := range chunks {
		l.holds.take(writer, c, e, offset)
		extents[i] = &entry.Extent{Offset: offset, Length: c.Chunk.PlainLength(), Chunk: c.Chunk, WrittenAt: writtenAt}
		offset += extents[i].Length
	}
	return extents
}

// layBehind is lay for chunks that come behind all of a file's extents. It stores them too, and allocates nothing.
func (l *layoutEditor) layBehind(e *entry.Entry, offset int64, change *Change) {
	var added tally
	for _, c := range change.Chunks {
		l.holds.take(change.Writer, c, e, offset)
		x := &entry.Extent{Offset: offset, Length: c.Chunk.PlainLength(), Chunk: c.Chunk, WrittenAt: l.summary.Now}
		added.add(e, x)
		l.pages.extend(e, []*entry.Extent{x})
		offset += x.Length
	}
	added.countIn(e, +1)
}

// splice makes laid extents, or a gap, of a window's range. What an old extent has
// outside the range stays, so the garbage is exactly the old references minus the
// remaining ones.
func (l *layoutEditor) splice(e *entry.Entry, w *window, laid []*entry.Extent) {
	for _, lost := range w.losses {
		l.holds.loseBytes(lost)
	}
	var added tally
	added.add(e, slices.Concat(w.left, laid, w.right)...)
	w.overlapping.countIn(e, -1)
	added.countIn(e, +1)
	l.countTrash(e, added.trashBytes-w.overlapping.trashBytes)
	l.pages.rewrite(e, w, laid)
}
