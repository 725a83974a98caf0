package catalog

import (
	"cmp"
	"math"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
)

// empty leaves a file without content.
func (l *layoutEditor) empty(e *entry.Entry) {
	l.truncate(e, 0)
	e.Assembled, e.PermanentHolds = false, false
}

func (l *layoutEditor) resize(e *entry.Entry, size int64) {
	if l.summary.LogicalBytes += size - e.Size; l.summary.LogicalBytes < 0 {
		l.summary.LogicalBytes &= math.MaxInt64
		l.summary.LogicalCarry += int64(cmp.Compare(size, e.Size))
	}
	e.Size = size
}

// SumOfSizes returns the sum of the sizes of a shard's files, or the largest int64 if it is more.
func (s *Summary) SumOfSizes() int64 {
	if s.GetLogicalCarry() > 0 {
		return math.MaxInt64
	}
	return s.GetLogicalBytes()
}

// truncate sets a file's size. If that removes many extents and leaves few, those that stay
// move to a new layout, and the old one is left to sweeps.
func (l *layoutEditor) truncate(e *entry.Entry, size int64) {
	shrinks := size < e.Size
	if shrinks {
		e.CutVersion = e.Version
	}
	l.resize(e, size)
	switch {
	case size == 0 && l.hasMany(e):
		l.endEdit(e)
		l.drop(e.Id, l.detach(e))
	case !shrinks:
	case l.fewStay(e, size):
		l.beginEdit(e, l.detach(e), &Edit{Moves: []*Move{{To: size}}})
	default:
		l.replace(e, size, entry.MaxSize, nil)
		readyLastPage(e)
	}
}

// redate sets a file's size, and the times of all its bytes. For that each extent moves to a new layout.
func (l *layoutEditor) redate(e *entry.Entry, size int64, times timeindex.Index) {
	e.CutVersion = e.Version
	l.resize(e, size)
	l.beginEdit(e, l.detach(e), &Edit{Moves: []*Move{{To: size}}, Times: times})
}

// fewStay reports whether a truncation removes many extents, and leaves fewer.
func (l *layoutEditor) fewStay(e *entry.Entry, size int64) bool {
	return l.hasMany(e) && l.hasMoreExtents(e, size, entry.MaxSize, l.Limits.FreeExtents) &&
		!l.hasMoreExtents(e, 0, size, min(int(e.Extents/2), l.allowance()))
}

func (l *layoutEditor) hasMoreExtents(e *entry.Entry, from, to int64, than int) bool {
	seen := 0
	l.pages.scanExtents(e, from, to, func(*entry.Extent) bool {
		seen++
		return seen <= than
	})
	l.charge(seen)
	return seen > than
}

// detach gives a file a new and empty layout, and returns the old one.
func (l *layoutEditor) detach(e *entry.Entry) (old uint64) {
	l.pages.closeAll(e)
	old, e.Layout = e.Layout, l.newID()
	clearLayout(e)
	return old
}

// clearLayout makes an entry forget extents that now have another owner.
func clearLayout(e *entry.Entry) {
	e.LastPage, e.LastPageFrom = nil, 0
	e.Extents, e.Progress.StagedExtents, e.Progress.StagedBytes = 0, 0, 0
}

// drop leaves a detached layout to sweeps.
func (l *layoutEditor) drop(file, layout uint64) { l.w.Set(droppedQueue.key(file, layout), nil) }

// sweepDropped lets go of about limit extents of a dropped layout, and returns how many.
func (l *layoutEditor) sweepDropped(key []byte, limit int) (swept int) {
	file, layout, from := number(key, 0), number(key, 1), l.loadOffset(key)
	l.pages.scan(detached(file, layout), from, func(end int64, extents []*entry.Extent) bool {
		for _, x := range extents {
			l.holds.loseBytes(lossOf(x))
		}
		l.w.Delete(pageKey(file, layout, end))
		from, swept = end, swept+len(extents)
		return swept < limit
	})
	if swept < limit {
		l.w.Delete(key)
	} else {
		l.saveOffset(key, from)
	}
	return swept
}
