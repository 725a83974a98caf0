package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/entry"
)

// A layout is stored in pages of a few extents, and the last page lies inside the
// entry. So an append changes one record, the millionth as the first, and a small
// file is read, repacked and deleted without a scan.

// pageBytes is where a page is closed: about a dozen extents.
const pageBytes = 512

// scanPages visits a layout's closed pages that reach past an offset, in order.
func (s *state) scanPages(file, layout uint64, from int64, visit func(end int64, extents []*entry.Extent) bool) {
	s.r.Scan(pageKey(file, layout, from+1), pageKey(file, layout+1, 0), func(key, value []byte) bool {
		return visit(int64(number(key, 2)), decode[ExtentPage](key, value).Extents)
	})
}

func lastPage(e *entry.Entry) []*entry.Extent {
	return decode[ExtentPage](entrySpace.key(e.Id), e.LastPage).Extents
}

// scanExtents visits the extents that overlap [from, to), in order.
func (s *state) scanExtents(e *entry.Entry, from, to int64, visit func(*entry.Extent) bool) {
	more := from < to
	visitPage := func(_ int64, extents []*entry.Extent) bool {
		for _, x := range extents {
			if more && x.End() > from {
				more = x.Offset < to && visit(x) && x.End() < to
			}
		}
		return more
	}
	if more && from < e.LastPageFrom {
		s.scanPages(e.Id, e.Layout, from, visitPage)
	}
	if more && to > e.LastPageFrom {
		visitPage(entry.MaxSize, lastPage(e))
	}
}

// window is the extents of some neighbouring pages, decoded to be changed.
type window struct {
	from, to int64
	// pageEnds are the keys of the closed pages among them.
	pageEnds []int64
	// inside are the extents that overlap [from, to).
	before, inside, after []*entry.Extent
}

// window reads the pages that a change to [from, to) would rewrite.
func (s *state) window(e *entry.Entry, from, to int64) window {
	w := window{from: from, to: to}
	var extents []*entry.Extent
	if from < e.LastPageFrom {
		s.scanPages(e.Id, e.Layout, from, func(end int64, page []*entry.Extent) bool {
			w.pageEnds, extents = append(w.pageEnds, end), append(extents, page...)
			return end < to
		})
	}
	if to > e.LastPageFrom {
		extents = append(extents, lastPage(e)...)
	}
	first, last := 0, len(extents)
	for first < last && extents[first].End() <= from {
		first++
	}
	for last > first && extents[last-1].Offset >= to {
		last--
	}
	w.before, w.inside, w.after = extents[:first], extents[first:last], extents[last:]
	return w
}

// overhangs returns what the extents inside a window have to the left and to the right of its range.
func (w window) overhangs() (left, right []*entry.Extent) {
	return clipped(w.inside, 0, w.from), clipped(w.inside, w.to, entry.MaxSize)
}

// rewrite stores a window again, with other extents in place of those inside it.
func (s *Shard) rewrite(e *entry.Entry, w window, inside []*entry.Extent) {
	for _, end := range w.pageEnds {
		s.w.Delete(pageKey(e.Id, e.Layout, end))
	}
	extents := slices.Concat(w.before, inside, w.after)
	if w.to > e.LastPageFrom {
		e.LastPage, e.LastPageFrom = nil, min(e.LastPageFrom, w.from)
		if len(extents) > 0 {
			e.LastPageFrom = min(e.LastPageFrom, extents[0].Offset)
		}
		s.extend(e, extents)
		return
	}
	var page []byte
	for i, x := range extents {
		if page = appendExtent(page, x); len(page) >= pageBytes || i == len(extents)-1 {
			s.w.Set(pageKey(e.Id, e.Layout, x.End()), page)
			page = page[:0]
		}
	}
}

// extend adds extents behind all others.
func (s *Shard) extend(e *entry.Entry, extents []*entry.Extent) {
	for _, x := range extents {
		if e.LastPage = appendExtent(e.LastPage, x); len(e.LastPage) >= pageBytes {
			s.closeLastPage(e, x.End())
		}
	}
}

// closeLastPage moves the last page, whose extents stop at or before end, out of the entry.
func (s *Shard) closeLastPage(e *entry.Entry, end int64) {
	s.w.Set(pageKey(e.Id, e.Layout, end), e.LastPage)
	e.LastPage, e.LastPageFrom = e.LastPage[:0], end
}

// appendExtent relies on protobuf's rule that joining two encodings joins their lists.
func appendExtent(page []byte, x *entry.Extent) []byte {
	return appendEncoded(page, &ExtentPage{Extents: []*entry.Extent{x}})
}
