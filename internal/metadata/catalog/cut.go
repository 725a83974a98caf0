package catalog

import "fernhill.example/quarry/internal/base/entry"

// empty leaves a file without content.
func (s *Shard) empty(e *entry.Entry) {
	s.truncate(e, 0)
	e.Assembled, e.PermanentHolds = false, false
}

// truncate sets a file's size. If that removes many extents and leaves few, those that stay
// move to a new layout, and the old one is left to sweeps.
func (s *Shard) truncate(e *entry.Entry, size int64) {
	shrinks := size < e.Size
	s.resize(e, size)
	switch {
	case size == 0 && s.hasMany(e):
		s.endEdit(e)
		s.dropLayout(e.Id, s.detachLayout(e))
	case !shrinks:
	case s.fewStay(e, size):
		s.beginEdit(e, s.detachLayout(e), &Edit{Moves: []*Move{{To: size}}})
	default:
		s.replace(e, size, entry.MaxSize, nil)
		readyLastPage(e)
	}
}

// fewStay reports whether a truncation removes many extents, and leaves fewer.
func (s *Shard) fewStay(e *entry.Entry, size int64) bool {
	return s.hasMany(e) && s.hasMoreExtents(e, size, entry.MaxSize, s.Limits.FreeExtents) &&
		!s.hasMoreExtents(e, 0, size, min(int(e.Extents/2), s.allowance()))
}

func (s *Shard) hasMoreExtents(e *entry.Entry, from, to int64, than int) bool {
	seen := 0
	s.scanExtents(e, from, to, func(*entry.Extent) bool {
		seen++
		return seen <= than
	})
	s.charge(seen)
	return seen > than
}

// detachLayout gives a file a new and empty layout, and returns the old one.
func (s *Shard) detachLayout(e *entry.Entry) (old uint64) {
	s.closePages(e)
	old, e.Layout, e.LastPageFrom = e.Layout, s.newID(), 0
	e.Extents, e.Progress.StagedExtents, e.Progress.StagedBytes = 0, 0, 0
	return old
}

// dropLayout leaves a detached layout to sweeps.
func (s *Shard) dropLayout(file, layout uint64) { s.w.Set(droppedQueue.key(file, layout), nil) }

// sweepLayout lets go of about limit extents of a dropped layout, and returns how many.
func (s *Shard) sweepLayout(key []byte, limit int) (swept int) {
	file, layout, from := number(key, 0), number(key, 1), s.loadOffset(key)
	s.scanPages(detached(file, layout), from, func(end int64, extents []*entry.Extent) bool {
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
