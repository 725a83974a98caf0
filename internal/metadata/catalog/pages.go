package catalog

import (
	"encoding/binary"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// pageTable stores each file's layout in pages of a few extents. The last page lies inside the
// entry. So an append changes one record however long the file is, and a small
// file is read, repacked and deleted without a scan.
type pageTable struct {
	*core
	// These are buffers.
	spare  *decodedExtent
	losses []loss
	key    []byte
}

// pageKey returns a key that is valid until the next call.
func (t *pageTable) pageKey(e *entry.Entry, end int64) []byte {
	t.key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(pageSpace.appendKey(t.key[:0], e.Id), e.Layout), uint64(end))
	return t.key
}

// scan visits a layout's closed pages that reach past an offset, in order. The scan ends with
// the last of them, so that it does not step over the deleted keys that a truncation has left.
func (t *pageTable) scan(e *entry.Entry, from int64, visit func(end int64, extents []*entry.Extent) bool) {
	t.scanEncoded(e, from, func(key, page []byte) bool { return visit(int64(number(key, 2)), decodePage(key, page)) })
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
	return decodePage(entrySpace.key(e.Id), e.LastPage)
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
	t.w.Give(t.pageKey(e, end), e.LastPage)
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

func decodePage(key, page []byte) []*entry.Extent {
	extents, err := parsePage(page)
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

// parsePage takes the memory of all its extents at once.
func parsePage(page []byte) ([]*entry.Extent, error) {
	count, err := countPage(page)
	if err != nil {
		return nil, err
	}
	extents, memory := make([]*entry.Extent, 0, count), make([]decodedExtent, count)
	for field := range protocol.Fields(page) {
		m := &memory[len(extents)]
		extents = append(extents, &m.extent)
		if err := m.decode(field.Bytes); err != nil {
			return nil, err
		}
	}
	return extents, nil
}
