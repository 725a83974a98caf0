package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/entry"
)

// inlineDropExtents is the longest layout that a delete lets go of in its own
// commit. Longer ones are left to sweeps, so that no commit is long.
const inlineDropExtents = 64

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
		if blocks := c.Chunk.Compression; blocks != nil && (!blocks.Describes(c.Chunk.Length) || c.Chunk.PlainLength() > longestChunk) {
			return false
		}
	}
	return true
}

func (s *state) extentsIn(e *entry.Entry, from, to int64) (extents []*entry.Extent) {
	s.scanExtents(e, from, min(to, e.Size), func(x *entry.Extent) bool {
		extents = append(extents, x)
		return true
	})
	return extents
}

// lay turns new chunks into extents, one after another from an offset on, and takes
// holds for them. The caller stores them.
func (s *Shard) lay(e *entry.Entry, offset int64, writer uint64, chunks []*NewChunk, writtenAt int64) []*entry.Extent {
	extents := make([]*entry.Extent, len(chunks))
	for i, c := range chunks {
		s.takeHold(writer, c, e, offset)
		extents[i] = &entry.Extent{Offset: offset, Length: c.Chunk.PlainLength(), Chunk: c.Chunk, WrittenAt: writtenAt}
		countExtent(e, extents[i], +1)
		offset += extents[i].Length
	}
	return extents
}

// splice makes laid extents, or a gap, of a window's range. What an old extent has
// outside the range stays, so the garbage is exactly the old references minus the
// remaining ones.
func (s *Shard) splice(e *entry.Entry, w window, laid []*entry.Extent) {
	for _, x := range w.inside {
		countExtent(e, x, -1)
		s.loseBytes(x.Clip(w.from, w.to))
		if x.Offset < w.from {
			countExtent(e, x.Clip(0, w.from), +1)
			laid = slices.Insert(laid, 0, x.Clip(0, w.from))
		}
		if x.End() > w.to {
			countExtent(e, x.Clip(w.to, x.End()), +1)
			laid = append(laid, x.Clip(w.to, x.End()))
		}
	}
	s.rewrite(e, w, laid)
}

// cut removes a file's extents from an offset on.
func (s *Shard) cut(e *entry.Entry, from int64) {
	if from < e.Size {
		s.splice(e, s.window(e, from, entry.MaxSize), nil)
	}
}

func countExtent(e *entry.Entry, x *entry.Extent, sign int64) {
	e.Extents += sign
	if x.Chunk.Staged {
		e.Progress.StagedExtents += sign
		e.Progress.StagedBytes += sign * x.Length
	}
}

// dropLayout empties a file.
func (s *Shard) dropLayout(e *entry.Entry) {
	if e.Extents > inlineDropExtents {
		if len(e.LastPage) > 0 {
			s.closeLastPage(e, e.Size)
		}
		s.w.Set(droppedQueue.key(e.Id, e.Layout), nil)
		e.Layout, e.LastPageFrom = e.Layout+1, 0
		e.Extents, e.Progress.StagedExtents, e.Progress.StagedBytes = 0, 0, 0
	} else {
		s.cut(e, 0)
	}
	s.resize(e, 0)
}

// sweepLayout lets go of about limit extents of a dropped layout, and returns how many.
func (s *Shard) sweepLayout(file, layout uint64, limit int) (swept int) {
	key := droppedQueue.key(file, layout)
	from := s.loadOffset(key)
	s.scanPages(file, layout, from, func(end int64, extents []*entry.Extent) bool {
		for _, x := range extents {
			s.loseBytes(x)
		}
		s.w.Delete(pageKey(file, layout, end))
		from, swept = end, swept+len(extents)
		return swept < limit
	})
	if swept < limit {
		s.w.Delete(key)
	} else {
		s.saveOffset(key, from)
	}
	return swept
}

func (s *Shard) punch(e *entry.Entry, from, to int64) {
	if from < to {
		s.splice(e, s.window(e, from, to), nil)
	}
}
