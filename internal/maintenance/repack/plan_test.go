package repack

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
)

// paperFile is a layout that plans are carried out on, without any bytes.
type paperFile struct {
	extents                       []*entry.Extent
	size, dirty, written, swapped int64
	refusals                      uint32
	windows                       int
}

func (f *paperFile) replace(from, to int64, with ...*entry.Extent) {
	first, _ := slices.BinarySearchFunc(f.extents, from+1, func(x *entry.Extent, at int64) int { return int(x.End() - at) })
	last := first
	for last < len(f.extents) && f.extents[last].Offset < to {
		last++
	}
	if first < last {
		with = append(append([]*entry.Extent{f.extents[first].Clip(0, from)}, with...), f.extents[last-1].Clip(to, entry.MaxSize))
	}
	f.extents = slices.Replace(f.extents, first, last, slices.DeleteFunc(with, func(x *entry.Extent) bool { return x == nil })...)
}

func (f *paperFile) write(offset, length int64) {
	if offset != f.size {
		f.dirty = min(f.dirty, max(min(offset, f.size)-2*catalog.LargeExtent, 0))
	}
	f.replace(offset, offset+length, &entry.Extent{Offset: offset, Length: length, Chunk: &entry.Chunk{Staged: length <= 1<<20}})
	f.size, f.written = max(f.size, offset+length), f.written+length
}

func (f *paperFile) hasStaged() bool {
	return slices.ContainsFunc(f.extents, func(x *entry.Extent) bool { return x.Chunk.Staged })
}

// pass plans one window after another, as the repacker does, and fails if that does not end.
func (f *paperFile) pass(t rapid.TB, effort Effort) {
	incomplete := false
	for from, windows := f.dirty, 2*len(f.extents)+1; windows > 0; windows-- {
		first, _ := slices.BinarySearchFunc(f.extents, from+1, func(x *entry.Extent, at int64) int { return int(x.End() - at) })
		last := min(first+catalog.MaxPage, len(f.extents))
		plan := NewPlan(Window{
			Entry: &entry.Entry{Progress: &entry.Progress{Refusals: f.refusals}},
			From:  from, Extents: slices.Clone(f.extents[first:last]), More: last < len(f.extents),
		}, effort)
		for _, r := range plan.Ranges {
			if r.Length() > planBytes+2*catalog.LargeExtent {
				t.Fatalf("a range of %d bytes", r.Length())
			}
			count := (r.Length() + chunks.MaxLength - 1) / chunks.MaxLength
			for at, step := r.From(), (r.Length()+count-1)/count; at < r.To(); at += step {
				f.replace(at, min(at+step, r.To()), &entry.Extent{Offset: at, Length: min(step, r.To()-at), Chunk: &entry.Chunk{}})
			}
			f.swapped += r.Length()
		}
		f.windows, incomplete = f.windows+1, incomplete || plan.Incomplete
		if from = plan.Cursor; from == 0 {
			if !incomplete {
				f.dirty = plan.Tail
			}
			return
		}
	}
	t.Fatalf("the pass does not end")
}

func TestAPassSettlesAnyFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := &paperFile{}
		lengths := rapid.OneOf(rapid.Int64Range(1, 5000), rapid.Int64Range(1, chunks.MaxLength))
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				length := lengths.Draw(t, "length")
				for range rapid.Int64Range(1, min(5000, 64<<20/length)).Draw(t, "count") {
					f.write(f.size, length)
				}
			},
			"overwrite": func(t *rapid.T) {
				f.write(rapid.Int64Range(0, f.size+3<<20).Draw(t, "offset"), lengths.Draw(t, "length"))
			},
			"pass in a full cluster": func(t *rapid.T) {
				f.refusals = rapid.Uint32Range(0, 6).Draw(t, "refusals")
				if f.pass(t, Freeing); f.hasStaged() {
					t.Fatalf("a piece is still staged")
				}
			},
			"pass": func(t *rapid.T) {
				f.refusals = rapid.Uint32Range(0, 6).Draw(t, "refusals")
				f.pass(t, Tiered)
				if most := 32 + f.size>>20; int64(len(f.extents)) > most {
					t.Fatalf("%d pieces, at most %d allowed", len(f.extents), most)
				}
				if f.hasStaged() {
					t.Fatalf("a piece is still staged")
				}
			},
		})
	})
}

func TestALogIsRewrittenAFewTimesAtMost(t *testing.T) {
	for _, perPass := range []int64{32 << 10, 100 << 10, 1 << 20, 20 << 20} {
		f := &paperFile{}
		for f.size < 1<<30 {
			for range 4 {
				f.write(f.size, min(perPass/4, 1<<20))
			}
			f.pass(t, Tiered)
		}
		times := float64(f.swapped) / float64(f.written)
		t.Logf("%d bytes a pass: rewritten %.2f times, %d pieces", perPass, times, len(f.extents))
		if times > 3 {
			t.Errorf("at %d bytes a pass, each byte was rewritten %.2f times", perPass, times)
		}
	}
}

func TestAThoroughPassLeavesASmallFileInOnePiece(t *testing.T) {
	f := &paperFile{}
	for range 10 {
		f.write(f.size, 100)
		f.pass(t, Tiered)
	}
	f.dirty = 0
	if f.pass(t, Thorough); len(f.extents) != 1 {
		t.Fatalf("%d pieces", len(f.extents))
	}
}

// Windows of 100 bytes an extent are shorter than a large extent, and those of 100 KiB longer than a plan's budget.
func TestAFullClusterSoonReachesEveryStagedExtent(t *testing.T) {
	for _, apart := range []int64{100, 100 << 10} {
		f := &paperFile{}
		for range catalog.MaxPage {
			f.write(f.size, apart)
			f.extents[len(f.extents)-1].Chunk.Staged = false
		}
		for at := int64(0); at < f.size; at += apart {
			f.write(at, 8)
		}
		if f.pass(t, Freeing); f.hasStaged() || f.windows > 3 {
			t.Errorf("overwrites %d bytes apart took %d windows; some are still staged: %v", apart, f.windows, f.hasStaged())
		}
	}
}
