package catalog

import (
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// pageTable stores each file's layout in pages of a few extents. The last page lies inside the
// entry. So an append changes one record however long the file is, and a small
// file is read, repacked and deleted without a scan.
type pageTable struct {
	*core
	// memory is set while the extents that are decoded are needed only for the present command.
	memory *extentMemory
}

// scan visits a layout's closed pages that reach past an offset, in order. The scan ends with
// the last of them, so that it does not step over the deleted keys that a truncation has left.
func (t *pageTable) scan(e *entry.Entry, from int64, visit func(end int64, extents []*entry.Extent) bool) {
	t.scanEncoded(e, from, func(key, page []byte) bool { return visit(int64(number(key, 2)), decodePage(key, page, t.memory)) })
}

func (t *pageTable) scanEncoded(e *entry.Entry, from int64, visit func(key, page []byte) bool) {
	if from < e.LastPageFrom {
		t.r.Scan(pageKey(e.Id, e.Layout, from+1), pageKey(e.Id, e.Layout, e.LastPageFrom+1), visit)
	}
}

// detached stands for a layout that is not, or no longer, the one in its file's entry. All its pages are closed.
func detached(file, layout uint64) *entry.Entry {
	return &entry.Entry{Id: file, Layout: layout, LastPageFrom: entry.MaxSize}
}

func (t *pageTable) lastPage(e *entry.Entry) []*entry.Extent {
	return decodePage(entrySpace.key(e.Id), e.LastPage, t.memory)
}

// scanExtents visits the extents that overlap [from, to), in order.
func (t *pageTable) scanExtents(e *entry.Entry, from, to int64, visit func(*entry.Extent) bool) {
	more := from < to
	visitPage := func(_ int64, extents []*entry.Extent) bool {
		for _, x := range extents {
			if more && x.End() > from {
				more = x.Offset < to && visit(x) && x.End() < to
			}
		}
		return more
	}
	if more {
		t.scan(e, from, visitPage)
	}
	if more && to > e.LastPageFrom {
		visitPage(entry.MaxSize, t.lastPage(e))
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

// window reads the pages that a change to [from, to) would rewrite. It stops after the page
// in which it has found more than limit extents of that range. The window may then end before to.
func (t *pageTable) window(e *entry.Entry, from, to int64, limit int) window {
	w := window{from: from, to: to}
	var extents []*entry.Extent
	first := 0
	add := func(page []*entry.Extent) {
		for extents = append(extents, page...); first < len(extents) && extents[first].End() <= from; {
			first++
		}
	}
	t.scan(e, from, func(end int64, page []*entry.Extent) bool {
		w.pageEnds = append(w.pageEnds, end)
		if add(page); len(extents)-first > limit {
			w.to = min(to, end)
		}
		return end < w.to
	})
	if w.to > e.LastPageFrom {
		add(t.lastPage(e))
	}
	last := len(extents)
	for last > first && extents[last-1].Offset >= w.to {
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
func (t *pageTable) rewrite(e *entry.Entry, w window, inside []*entry.Extent) {
	for _, end := range w.pageEnds {
		t.w.Delete(pageKey(e.Id, e.Layout, end))
	}
	extents := slices.Concat(w.before, inside, w.after)
	if w.to > e.LastPageFrom {
		e.LastPage, e.LastPageFrom = nil, min(e.LastPageFrom, w.from)
		if len(extents) > 0 {
			e.LastPageFrom = min(e.LastPageFrom, extents[0].Offset)
		}
		t.extend(e, extents)
		return
	}
	var page []byte
	for i, x := range extents {
		if page = appendExtent(page, x); len(page) >= t.Limits.PageBytes || i == len(extents)-1 {
			t.w.Set(pageKey(e.Id, e.Layout, x.End()), page)
			page = page[:0]
		}
	}
}

// extend adds extents behind all others.
func (t *pageTable) extend(e *entry.Entry, extents []*entry.Extent) {
	for _, x := range extents {
		if e.LastPage = appendExtent(e.LastPage, x); len(e.LastPage) >= t.Limits.PageBytes {
			t.closeLast(e, x.End())
		}
	}
}

// usualExtentBytes is enough for a staged extent in a page.
const usualExtentBytes = 96

// closeLast moves the last page, whose extents stop at or before end, out of the entry.
func (t *pageTable) closeLast(e *entry.Entry, end int64) {
	t.w.Give(pageKey(e.Id, e.Layout, end), e.LastPage)
	e.LastPage, e.LastPageFrom = make([]byte, 0, t.Limits.PageBytes+usualExtentBytes), end
}

// readyLastPage has the last page begin where the next append will, or before, once a truncation is complete.
func readyLastPage(e *entry.Entry) {
	if !e.EditPending() {
		e.LastPageFrom = min(e.LastPageFrom, e.Size)
	}
}

// closeAll leaves all of a layout in closed pages, so that it can be detached.
func (t *pageTable) closeAll(e *entry.Entry) {
	if len(e.LastPage) > 0 {
		t.closeLast(e, entry.MaxSize)
	}
}

// appendExtent relies on protobuf's rule that joining two encodings joins their lists.
func appendExtent(page []byte, x *entry.Extent) []byte {
	page, room := appendSized(protowire.AppendTag(page, extentsField, protowire.BytesType), x.SizeVT())
	mustEncode(x.MarshalToSizedBufferVT(room))
	return page
}

// extentsField is the number of ExtentPage.extents.
const extentsField protowire.Number = 1

func decodePage(key, page []byte, from *extentMemory) []*entry.Extent {
	extents, err := parsePage(page, from)
	if err != nil {
		damaged(key, err)
	}
	return extents
}

// countPage returns how many extents a page has, unless it is cut off.
func countPage(page []byte) (count int, err error) {
	size := 0
	for field := range protocol.Fields(page) {
		count, size = count+1, size+protowire.SizeTag(extentsField)+protowire.SizeBytes(len(field.Bytes))
	}
	if size != len(page) {
		return 0, io.ErrUnexpectedEOF
	}
	return count, nil
}

// parsePage takes the memory of all its extents at once. That is new memory if from is nil.
func parsePage(page []byte, from *extentMemory) ([]*entry.Extent, error) {
	count, err := countPage(page)
	if err != nil {
		return nil, err
	}
	extents, memory := make([]*entry.Extent, 0, count), from.take(count)
	for field := range protocol.Fields(page) {
		m := &memory[len(extents)]
		extents = append(extents, &m.extent)
		if err := m.decode(field.Bytes); err != nil {
			return nil, err
		}
	}
	return extents, nil
}
