package catalog

import (
	"fernhill.example/quarry/internal/entry"
)

// inlineDropExtents is the longest layout that a delete lets go of in its own
// commit. Longer ones are left to sweeps, so that no commit is long.
const inlineDropExtents = 64

func totalLength(chunks []*NewChunk) (length int64) {
	for _, c := range chunks {
		length += c.Chunk.Length
	}
	return length
}

func chunksWellFormed(chunks []*NewChunk) bool {
	const longestChunk = 1 << 30
	for _, c := range chunks {
		if length := c.GetChunk().GetLength(); length <= 0 || length > longestChunk || c.Chunk.Offset < 0 {
			return false
		}
	}
	return true
}

// scanExtents visits the extents that overlap [from, to), in order.
func (s *state) scanExtents(file, layout uint64, from, to int64, visit func(*entry.Extent) bool) {
	if from >= to {
		return
	}
	s.r.Scan(extentKey(file, layout, from+1), extentKey(file, layout+1, 0), func(key, value []byte) bool {
		x := decode[entry.Extent](key, value)
		return x.Offset < to && visit(x) && x.End() < to
	})
}

func (s *state) extentsIn(e *entry.Entry, from, to int64) (extents []*entry.Extent) {
	s.scanExtents(e.Id, e.Layout, from, min(to, e.Size), func(x *entry.Extent) bool {
		extents = append(extents, x)
		return true
	})
	return extents
}

// lay puts new chunks one after another from an offset on, and returns their end.
func (s *Shard) lay(e *entry.Entry, offset int64, writer uint64, chunks []*NewChunk, writtenAt int64) int64 {
	for _, c := range chunks {
		s.takeHold(writer, c, e, offset)
		s.addExtent(e, &entry.Extent{Offset: offset, Length: c.Chunk.Length, Chunk: c.Chunk, WrittenAt: writtenAt})
		offset += c.Chunk.Length
	}
	return offset
}

// cut removes [from, to) from a layout. What an extent has outside it stays, so
// the garbage is exactly the old references minus the remaining ones.
func (s *Shard) cut(e *entry.Entry, from, to int64) {
	for _, x := range s.extentsIn(e, from, to) {
		s.removeExtent(e, x)
		for _, rest := range []*entry.Extent{x.Clip(0, from), x.Clip(to, entry.MaxSize)} {
			if rest != nil {
				s.addExtent(e, rest)
			}
		}
		s.loseBytes(x.Chunk.Slab, x.Clip(from, to).Length)
	}
}

func (s *Shard) addExtent(e *entry.Entry, x *entry.Extent) {
	save(s.w, extentKey(e.Id, e.Layout, x.End()), x)
	countExtent(e, x, +1)
}

func (s *Shard) removeExtent(e *entry.Entry, x *entry.Extent) {
	s.w.Delete(extentKey(e.Id, e.Layout, x.End()))
	countExtent(e, x, -1)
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
		s.w.Set(droppedQueue.key(e.Id, e.Layout), nil)
		e.Layout++
		e.Extents, e.Progress.StagedExtents, e.Progress.StagedBytes = 0, 0, 0
	} else {
		s.cut(e, 0, e.Size)
	}
	s.resize(e, 0)
}

// sweepLayout lets go of up to limit extents of a dropped layout, and returns how many.
func (s *Shard) sweepLayout(file, layout uint64, limit int) int {
	key := droppedQueue.key(file, layout)
	from := s.loadOffset(key)
	var extents []*entry.Extent
	s.scanExtents(file, layout, from, entry.MaxSize, func(x *entry.Extent) bool {
		extents = append(extents, x)
		return len(extents) < limit
	})
	for _, x := range extents {
		s.w.Delete(extentKey(file, layout, x.End()))
		s.loseBytes(x.Chunk.Slab, x.Length)
		from = x.End()
	}
	if len(extents) < limit {
		s.w.Delete(key)
	} else {
		s.saveOffset(key, from)
	}
	return len(extents)
}
