package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// Readers and the repacker together fetch each staged extent two or three times. So a leader copies extents from
// a file's pages into one page of its answer without decoding them, and the client decodes that with one allocation.

// The numbers of some fields of an Extent, and of its Chunk.
const (
	offsetField, lengthField, chunkField, writtenAtField protowire.Number = 1, 2, 4, 5
	slabField, stagedField                               protowire.Number = 1, 5
)

// SendPages has the view answer file queries with an ExtentPage, once the cluster's version allows it. Whoever gets such an answer must unpack it.
func (v *View) SendPages() { v.paged = v.summary.Allows(protocol.PagedLayouts) }

// layoutPage gives an answer the extents that overlap its range.
type layoutPage struct {
	*View
	entry  *entry.Entry
	answer *Answer
	page   []byte
	// room and bytes are how many more extents it may have, and how much those may take.
	room, bytes int
	// slabs are those of the extents, each once and in order, if listsSlabs is set.
	listsSlabs bool
	slabs      []uint64
}

// gatheredPages are where answers are put together, so that each takes its memory once, and no more than it needs.
var gatheredPages = sync.Pool{New: func() any { return new([]byte) }}

func (p *layoutPage) fill() {
	a, e := p.answer, p.entry
	if p.room <= 0 || a.From >= a.To {
		return
	}
	gathered, more := gatheredPages.Get().(*[]byte), true
	defer gatheredPages.Put(gathered)
	p.page = (*gathered)[:0]
	p.pages.scanEncoded(e, a.From, func(key, page []byte) bool {
		more = int64(number(key, 2)) < a.To && p.addWhole(key, page) || p.addPage(key, page)
		return more
	})
	if more && a.To > e.LastPageFrom {
		p.addPage(entrySpace.key(e.Id), e.LastPage)
	}
	slices.Sort(p.slabs)
	switch *gathered, p.slabs = p.page, slices.Compact(p.slabs); {
	case len(p.page) == 0:
	case p.paged:
		a.ExtentPage = bytes.Clone(p.page)
	default:
		a.Extents = decodePage(entrySpace.key(e.Id), p.page)
	}
}

// addWhole takes a page that ends within the range without a look at its extents, if it can. A long layout is nearly all such pages.
func (p *layoutPage) addWhole(key, page []byte) (added bool) {
	if begun, allTimesKept := len(p.page) > 0, p.keptTimesAt(1); !begun || !allTimesKept || p.listsSlabs || len(page) >= p.bytes {
		return false
	}
	count, err := countPage(page)
	if err != nil {
		damaged(key, err)
	}
	if added = count <= p.room; added {
		p.page, p.room, p.bytes = append(p.page, page...), p.room-count, p.bytes-len(page)
	}
	return added
}

func (p *layoutPage) addPage(key, page []byte) (more bool) {
	if _, err := countPage(page); err != nil {
		damaged(key, err)
	}
	a := p.answer
	for field := range protocol.Fields(page) {
		x := skim(field.Bytes)
		if x.end <= a.From {
			continue
		} else if x.offset >= a.To {
			return false
		} else if a.More = p.room == 0 || p.bytes <= 0; a.More {
			return false
		}
		if p.add(key, field.Bytes, x); x.end >= a.To {
			return false
		}
	}
	return true
}

func (p *layoutPage) add(key, encoded []byte, x skimmedExtent) {
	if !p.keptTimesAt(x.writtenAt) {
		encoded = appendEncoded(nil, p.widened(p.entry, decode[entry.Extent](key, encoded)))
	}
	p.page = protowire.AppendBytes(protowire.AppendTag(p.page, extentsField, protowire.BytesType), encoded)
	if p.room, p.bytes = p.room-1, p.bytes-len(encoded); p.listsSlabs {
		const lately = 8 // A file's appends lie in the few slabs that are open at a time.
		if slab := protocol.Find(x.chunk, slabField).Value; !slices.Contains(p.slabs[max(len(p.slabs)-lately, 0):], slab) {
			p.slabs = append(p.slabs, slab)
		}
	}
}

// skimmedExtent is what a leader needs of an extent to pass it on.
type skimmedExtent struct {
	offset, end, writtenAt int64
	chunk                  []byte
}

func skim(encoded []byte) (x skimmedExtent) {
	for field := range protocol.Fields(encoded) {
		switch field.Number {
		case offsetField:
			x.offset = int64(field.Value)
		case lengthField:
			x.end = int64(field.Value)
		case chunkField:
			x.chunk = field.Bytes
		case writtenAtField:
			x.writtenAt = int64(field.Value)
		}
	}
	x.end += x.offset
	return x
}

// UnpackAll turns the pages of some answers into their extents.
func UnpackAll(answers []*Answer) (err error) {
	for _, a := range answers {
		if len(a.GetExtentPage()) == 0 {
			continue
		}
		if a.Extents, err = parsePage(a.ExtentPage); err != nil {
			return fmt.Errorf("decode a layout: %w", err)
		}
		a.ExtentPage = nil
	}
	return nil
}

// HasStaged reports whether the answer has at least so many staged extents, unpacked or not.
func (a *Answer) HasStaged(count int) bool {
	for _, x := range a.Extents {
		if x.Chunk.Staged {
			count--
		}
	}
	for x := range protocol.Fields(a.ExtentPage) {
		if count -= int(protocol.Find(protocol.Find(x.Bytes, chunkField).Bytes, stagedField).Value); count <= 0 {
			break
		}
	}
	return count <= 0
}
