package promise

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// record is a history with the indexes that checkers share.
type record struct {
	*history.History
	families map[string][]*history.Op
	files    map[string]*file // by id

	// recopied has the families that were copied onto themselves, which families and files lack:
	// the documents leave open whether that makes a new file.
	recopied map[string][]*history.Op
}

// file is everything that answers said about one file id.
type file struct {
	ops    []*history.Op // in the order of their calls, without repeats
	writes []*history.Op // of content or expiry, in the order of their versions

	namings []*history.Op // links and renames

	// known is false if a write may be missing from writes: one in doubt, or
	// one through the S3 door, whose answer names no file.
	known bool
}

func index(h *history.History) *record {
	r := &record{History: h, families: map[string][]*history.Op{}, files: map[string]*file{}, recopied: map[string][]*history.Op{}}
	doubted := map[string]bool{}
	for _, op := range h.Ops {
		r.families[op.Family] = append(r.families[op.Family], op)
		doubted[op.Family] = doubted[op.Family] || op.InDoubt() || op.API == history.S3 && op.Acknowledged()
	}
	for family, ops := range r.families {
		if slices.ContainsFunc(ops, func(op *history.Op) bool { return op.Kind == history.Recopy }) {
			r.recopied[family] = ops
			delete(r.families, family)
		}
	}
	for _, op := range h.Ops {
		id := op.Answer.Version.FileID
		if id == "" || op.Repeats != 0 || r.recopied[op.Family] != nil {
			continue
		}
		if r.files[id] == nil {
			r.files[id] = &file{known: !doubted[op.Family]}
		}
		f := r.files[id]
		f.ops = append(f.ops, op)
		if op.Kind.WritesContent() || op.Kind == history.SetExpiry {
			f.writes = append(f.writes, op)
		}
		if op.Kind == history.Link || op.Kind == history.Rename {
			f.namings = append(f.namings, op)
		}
	}
	for _, f := range r.files {
		slices.SortStableFunc(f.writes, func(a, b *history.Op) int { return cmp.Compare(version(a), version(b)) })
	}
	return r
}

func version(op *history.Op) int64 { return op.Answer.Version.Number }

// knownFiles yields the files whose every write is in the history.
func (r *record) knownFiles() iter.Seq[*file] {
	return func(yield func(*file) bool) {
		for _, f := range r.files {
			if f.known && !yield(f) {
				return
			}
		}
	}
}

// writesUpTo returns how many writes the version in an answer includes.
func (f *file) writesUpTo(op *history.Op) int {
	return sort.Search(len(f.writes), func(i int) bool { return version(f.writes[i]) > version(op) })
}

// replay returns the file's content after none of its writes, after one, and so on.
func (f *file) replay() []content.Content {
	contents := make([]content.Content, 1, len(f.writes)+1)
	for i, write := range f.writes {
		contents = append(contents, write.Applied(contents[i]))
	}
	return contents
}

// faultBetween reports whether a fault began within the time.
func (r *record) faultBetween(from, to history.Time) bool {
	return slices.ContainsFunc(r.Faults, func(f history.Fault) bool { return from < f.Start && f.Start < to })
}

func readWhole(op *history.Op) bool {
	return op.Kind == history.Get && op.Succeeded() && op.Length == 0 && !op.Answer.Body.Broken
}
