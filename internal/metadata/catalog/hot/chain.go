package hot

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"fernhill.example/quarry/internal/base/kv"
)

// chain has the newest closed pages of a hot file's layout. Versions share its memory, so it only ever grows at the end or becomes a copy.
type chain struct {
	// pages are in order.
	pages []page
	// The store has those that end by storedTo, and no others.
	storedTo uint64
}

type page struct {
	extents []byte
	end     uint64
}

func (p page) bytes() int { return cap(p.extents) + 2*int(unsafe.Sizeof(p)) }

// search returns how many pages end before an offset, and whether the next ends there.
func (c *chain) search(end uint64) (before int, found bool) {
	if len(c.pages) > 0 && c.pages[0].end == end { // A swap deletes them in order.
		return 0, true
	}
	return slices.BinarySearchFunc(c.pages, end, func(p page, end uint64) int { return cmp.Compare(p.end, end) })
}

// Over returns the shard's keys, given those of the store's open batch. The result is valid until the next call.
func (t *Table) Over(w kv.Writer) *Writer {
	t.writer = Writer{reader: reader{under: w, files: (*workingFiles)(t)}, table: t, stored: w}
	return &t.writer
}

// Writer keeps the pages that are added at the end of a hot file. Before a change anywhere else, it stores the pages up to there.
type Writer struct {
	reader
	table  *Table
	stored kv.Writer
}

// chainFor returns the hot file whose chain has a say about a key, or nil.
func (t *Table) chainFor(key []byte) *file {
	if !isPageKey(key) {
		return nil
	}
	if f := t.find(fileIn(key)); f != nil && !f.cooled && f.layout == layoutIn(key) && f.working.storedTo < endIn(key) {
		return f
	}
	return nil
}

func (w *Writer) Set(key, value []byte) {
	if w.table.chainFor(key) != nil {
		w.Give(key, bytes.Clone(value))
	} else {
		w.stored.Set(key, value)
	}
}

// Give is Set for a value that nobody will change, and that it therefore need not copy.
func (w *Writer) Give(key, value []byte) {
	t, f := w.table, w.table.chainFor(key)
	if f == nil {
		w.stored.Set(key, value)
		return
	}
	c, added := &f.working, page{value, endIn(key)}
	if count := len(c.pages); (count == 0 || c.pages[count-1].end < added.end) && t.bytes < t.Limits.Bytes {
		c.pages, t.bytes = append(c.pages, added), t.bytes+added.bytes()
		if t.noteChange(f); count >= t.Limits.Pages { // Repacking may be paused.
			t.spill(w.stored, f, (count+2)/2)
		}
		return
	}
	t.forget(w.stored, f, added.end)
	w.stored.Set(key, value)
	c.storedTo = added.end
}

func (w *Writer) Delete(key []byte) {
	if f := w.table.chainFor(key); f != nil {
		w.table.forget(w.stored, f, endIn(key))
	} else {
		w.stored.Delete(key)
	}
}

func (w *Writer) DeleteRange(from, to []byte) {
	if meets(EntrySpace, from, to) || meets(PageSpace, from, to) {
		panic("hot: entries and pages must be deleted one by one")
	}
	w.stored.DeleteRange(from, to)
}

// forget takes a page out of a chain, if it is there, and stores those before it.
func (t *Table) forget(w kv.Writer, f *file, end uint64) {
	before, found := f.working.search(end)
	if t.spill(w, f, before); found {
		t.dropFirst(&f.working)
	}
}

// spill moves a chain's first pages to the store.
func (t *Table) spill(w kv.Writer, f *file, count int) {
	for c := &f.working; count > 0; count-- {
		t.key, c.storedTo = appendPageKey(t.key[:0], f.id, f.layout, c.pages[0].end), c.pages[0].end
		w.Set(t.key, c.pages[0].extents)
		t.dropFirst(c)
	}
	f.shortened = true
	t.noteChange(f)
}

func (t *Table) dropFirst(c *chain) {
	t.bytes -= c.pages[0].bytes()
	c.pages = c.pages[1:]
}
