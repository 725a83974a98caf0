package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// window is some neighbouring pages, read to replace a range of them. Every replica reads each append's extent
// into one, for its repack. So a window keeps only the extents that stay, and of the others what their removal changes.
type window struct {
	from, to int64
	// pageEnds are the keys of the closed pages among them.
	pageEnds []int64
	// before and after are the extents outside [from, to). left and right are what those on its edges have outside it.
	before, left, right, after []*entry.Extent

	// overlapping counts the extents that overlap the range, whole.
	overlapping tally
	// losses has the part of each that lies in the range. It is valid until the next window is read.
	losses []loss
}

// window reads the pages that a change to [from, to) would rewrite. It stops after the page in which it has found more than limit
// extents of that range. The window may then end before to. Unless visit is nil, it gets each extent that overlaps the range, and must not keep it.
func (t *pageTable) window(e *entry.Entry, from, to int64, limit int, visit func(*entry.Extent)) *window {
	w := &window{from: from, to: to, losses: t.losses[:0]}
	read := func(key, page []byte) {
		if _, err := countPage(page); err != nil {
			damaged(key, err)
		}
		for field := range protocol.Fields(page) {
			x := t.decodeSpare(key, field.Bytes)
			overlaps := x.End() > from && x.Offset < to
			if overlaps && visit != nil {
				visit(x)
			}
			if kept := w.add(e, x, overlaps); kept {
				t.spare = nil
			}
		}
	}
	t.scanEncoded(e, from, func(key, page []byte) bool {
		end := int64(number(key, 2))
		w.pageEnds = append(w.pageEnds, end)
		if read(key, page); int(w.overlapping.extents)+len(w.after) > limit {
			w.to = min(to, end)
		}
		return end < w.to
	})
	if w.to > e.LastPageFrom {
		read(entrySpace.key(e.Id), e.LastPage)
	}
	t.losses = w.losses
	return w
}

// decodeSpare returns an extent whose memory serves again, unless the caller takes it from the table.
func (t *pageTable) decodeSpare(key, encoded []byte) *entry.Extent {
	if t.spare == nil {
		t.spare = &decodedExtent{}
	} else {
		*t.spare = decodedExtent{}
	}
	if err := t.spare.decode(encoded); err != nil {
		damaged(key, err)
	}
	return &t.spare.extent
}

// add takes the next extent, and reports whether it keeps any of its memory.
func (w *window) add(e *entry.Entry, x *entry.Extent, overlaps bool) (kept bool) {
	switch {
	case overlaps:
	case x.End() <= w.from:
		w.before = append(w.before, x)
		return true
	default:
		w.after = append(w.after, x)
		return true
	}
	w.overlapping.add(e, x)
	if x.Offset >= w.from && x.End() <= w.to {
		w.losses = append(w.losses, lossOf(x))
		return false
	}
	if left := x.Clip(0, w.from); left != nil {
		w.left = append(w.left, left)
	}
	if right := x.Clip(w.to, entry.MaxSize); right != nil {
		w.right = append(w.right, right)
	}
	if part := x.Clip(w.from, w.to); part != nil { // A query's range may be empty.
		w.losses = append(w.losses, lossOf(part))
	}
	return true
}

// rewrite stores a window again, with other extents, or a gap, in its range.
func (t *pageTable) rewrite(e *entry.Entry, w *window, laid []*entry.Extent) {
	for _, end := range w.pageEnds {
		t.w.Delete(t.pageKey(e, end))
	}
	extents := slices.Concat(w.before, w.left, laid, w.right, w.after)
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
			t.w.Set(t.pageKey(e, x.End()), page)
			page = page[:0]
		}
	}
}

// tally is what some extents count for in their file's entry.
type tally struct{ extents, stagedExtents, stagedBytes, trashBytes int64 }

func (t *tally) add(e *entry.Entry, extents ...*entry.Extent) {
	for _, x := range extents {
		if t.extents++; x.Chunk.Staged {
			t.stagedExtents, t.stagedBytes = t.stagedExtents+1, t.stagedBytes+x.Length
		}
		if e.Trashed != nil {
			t.trashBytes += storedBytesOf(x)
		}
	}
}

func (t *tally) countIn(e *entry.Entry, sign int64) {
	e.Extents += sign * t.extents
	e.Progress.StagedExtents += sign * t.stagedExtents
	e.Progress.StagedBytes += sign * t.stagedBytes
}
