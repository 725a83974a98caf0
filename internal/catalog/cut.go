package catalog

import "fernhill.example/quarry/internal/entry"

// inlineDropExtents is the most extents that a delete lets go of in its own
// commit. More are left to sweeps, so that the commit is short.
const inlineDropExtents = 64

// empty leaves a file without content.
func (s *Shard) empty(e *entry.Entry) {
	s.cut(e, 0)
	s.resize(e, 0)
	e.Assembled = false
}

// cut removes a file's extents from an offset on. If few stay, it moves those to a new
// layout instead, and drops the old one.
func (s *Shard) cut(e *entry.Entry, from int64) {
	if !s.fewStay(e, from) {
		s.punch(e, from, entry.MaxSize)
		return
	}
	var staying []*entry.Extent
	if from > 0 {
		head := s.window(e, 0, from)
		staying = clipped(head.inside, 0, from)
		_, overhang := head.overhangs()
		s.rewrite(e, head, overhang)
	}
	s.dropLayout(e)
	countExtents(e, staying, +1)
	s.extend(e, staying)
}

// fewStay reports whether a cut removes many extents, and leaves fewer. It reads
// no more of them than one commit may.
func (s *state) fewStay(e *entry.Entry, from int64) bool {
	return e.Extents > inlineDropExtents && s.hasMoreExtents(e, from, e.Size, inlineDropExtents) &&
		!s.hasMoreExtents(e, 0, from, min(e.Extents/2, MaxPage))
}

func (s *state) hasMoreExtents(e *entry.Entry, from, to, than int64) bool {
	s.scanExtents(e, from, to, func(*entry.Extent) bool {
		than--
		return than >= 0
	})
	return than < 0
}

// dropLayout gives a file a new layout, and leaves all of the old one to sweeps.
func (s *Shard) dropLayout(e *entry.Entry) {
	if len(e.LastPage) > 0 {
		s.closeLastPage(e, e.Size)
	}
	s.w.Set(droppedQueue.key(e.Id, e.Layout), nil)
	e.Layout, e.LastPageFrom = e.Layout+1, 0
	e.Extents, e.Progress.StagedExtents, e.Progress.StagedBytes = 0, 0, 0
}

// sweepLayout lets go of about limit extents of a dropped layout, and returns how many.
func (s *Shard) sweepLayout(key []byte, limit int) (swept int) {
	file, layout, from := number(key, 0), number(key, 1), s.loadOffset(key)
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
