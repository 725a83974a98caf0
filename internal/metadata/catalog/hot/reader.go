package hot

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"

	"fernhill.example/quarry/internal/base/kv"
)

// files are the hot files of one moment.
type files interface {
	get(id uint64) (v version, hot bool)
	// sorted returns all their ids, and perhaps some more.
	sorted() []uint64
}

// workingFiles is a table as its shard sees it: with the present pages, and the entries of the last commit.
type workingFiles Table

func (t *workingFiles) get(id uint64) (version, bool) {
	if f := (*Table)(t).find(id); f != nil && !f.cooled && f.since != 0 {
		return version{f.working, f.record}, true
	}
	return version{}, false
}

func (t *workingFiles) sorted() []uint64 { return slices.Sorted(maps.Keys(t.byID)) }

// reader lays hot files over the keys of a store.
type reader struct {
	under kv.Reader
	files files
}

func (r *reader) Get(key []byte, use func(value []byte)) bool {
	if !isEntryKey(key) && !isPageKey(key) {
		return r.under.Get(key, use)
	}
	v, hot := r.files.get(fileIn(key))
	switch {
	case hot && isEntryKey(key):
		c := encoders.Get().(*encoder)
		defer encoders.Put(c)
		use(c.encode(&v.record))
		return true
	case hot && v.layout == layoutIn(key) && v.storedTo < endIn(key):
		i, found := v.search(endIn(key))
		if found {
			use(v.pages[i].extents)
		}
		return found
	}
	return r.under.Get(key, use)
}

var encoders = sync.Pool{New: func() any { return &encoder{} }}

func (r *reader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if !meets(EntrySpace, from, to) && !meets(PageSpace, from, to) {
		r.under.Scan(from, to, visit)
		return
	}
	r.SkipScan(from, to, func(key, value []byte) ([]byte, bool) { return nil, visit(key, value) })
}

func (r *reader) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	if !meets(EntrySpace, from, to) && !meets(PageSpace, from, to) {
		r.under.SkipScan(from, to, visit)
		return
	}
	s := &scan{files: r.files, from: from, to: to, visit: visit}
	if s.begin() {
		r.under.SkipScan(from, to, s.visitStored)
	}
	s.visitPagesBefore(to)
}

// scan merges the pages of chains into the store's keys, and replaces outdated entries.
type scan struct {
	files files
	// from moves on when the visitor skips.
	from, to []byte
	visit    func(key, value []byte) ([]byte, bool)
	ended    bool

	// pages are the rest of one file's chain, and ids the files that follow it, once listed is set.
	id, layout uint64
	pages      []page
	ids        []uint64
	listed     bool
	key        []byte
}

// begin reports whether the store can have any of the keys. Nearly all scans of pages stay within one layout, and need no list of files.
func (s *scan) begin() (stored bool) {
	const layoutBytes = pageKeyBytes - 8
	if !isPageKey(s.from) || !isPageKey(s.to) || !bytes.Equal(s.from[:layoutBytes], s.to[:layoutBytes]) {
		return true
	}
	s.listed = true
	v, hot := s.files.get(fileIn(s.from))
	if !hot || v.layout != layoutIn(s.from) {
		return true
	}
	before, _ := v.search(endIn(s.from))
	s.id, s.layout, s.pages = v.id, v.layout, v.pages[before:]
	return endIn(s.from) <= v.storedTo
}

func (s *scan) visitStored(key, value []byte) (skipTo []byte, more bool) {
	if s.visitPagesBefore(key); !s.ended && bytes.Compare(s.from, key) <= 0 {
		if isEntryKey(key) {
			if v, hot := s.files.get(fileIn(key)); hot {
				c := encoders.Get().(*encoder)
				defer encoders.Put(c)
				value = c.encode(&v.record)
			}
		}
		s.step(key, value)
	}
	if bytes.Compare(s.from, key) > 0 {
		return s.from, !s.ended
	}
	return nil, !s.ended
}

func (s *scan) step(key, value []byte) {
	skipTo, more := s.visit(key, value)
	if s.ended = !more; skipTo != nil {
		s.from = bytes.Clone(skipTo)
	}
}

func (s *scan) visitPagesBefore(limit []byte) {
	for !s.ended && meets(PageSpace, s.from, limit) && s.findPages() {
		if s.key = appendPageKey(s.key[:0], s.id, s.layout, s.pages[0].end); bytes.Compare(s.key, limit) >= 0 {
			return
		}
		if bytes.Compare(s.from, s.key) <= 0 {
			s.step(s.key, s.pages[0].extents)
		}
		s.pages = s.pages[1:]
	}
}

// findPages goes on to the next chain, if this one has ended, and reports whether there is one.
func (s *scan) findPages() bool {
	if !s.listed {
		s.ids, s.listed = s.files.sorted(), true
		s.ids = s.ids[sort.Search(len(s.ids), func(i int) bool {
			return bytes.Compare(appendPageKey(s.key[:0], s.ids[i], math.MaxUint64, math.MaxUint64), s.from) >= 0
		}):]
	}
	for ; len(s.pages) == 0 && len(s.ids) > 0; s.ids = s.ids[1:] {
		v, _ := s.files.get(s.ids[0])
		s.id, s.layout, s.pages = v.id, v.layout, v.pages
	}
	return len(s.pages) > 0
}
