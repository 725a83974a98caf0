package catalog

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
)

// However a layout is cut into pages, any range of it reads as a plain array does,
// whose elements are each byte's place in the slab, or zero in a gap.
func TestPagesReadAsOneList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(time.Minute).withLimits(drawLimits(t))
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		slab := h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab
		h.chunk(slab, 1)
		var want []int64
		resize := func(size int64) { want = append(want, make([]int64, size)...)[:size] }
		lay := func(offset int64, chunks []*NewChunk) {
			resize(max(int64(len(want)), offset+totalLength(chunks)))
			for i := range totalLength(chunks) {
				want[offset+i] = chunks[0].Chunk.Offset + i
			}
		}
		offset := func(t *rapid.T) int64 { return rapid.Int64Range(0, int64(len(want))+20).Draw(t, "offset") }
		write := func(t *rapid.T, verb Verb, offset int64) {
			c := &Change{Verb: verb, Target: &Target{Name: "f"}, Writer: 1, Offset: offset}
			for _, length := range rapid.SliceOfN(rapid.Int64Range(1, 5), 1, 90).Draw(t, "lengths") {
				c.Chunks = append(c.Chunks, h.chunk(slab, length))
			}
			h.finishEdit(h.commitLate(t, c))
			lay(offset, c.Chunks)
		}
		write(t, Verb_VERB_PUT, 0)
		t.Repeat(map[string]func(*rapid.T){
			"append":    func(t *rapid.T) { write(t, Verb_VERB_APPEND, int64(len(want))) },
			"overwrite": func(t *rapid.T) { write(t, Verb_VERB_OVERWRITE, offset(t)) },
			"put": func(t *rapid.T) {
				resize(0)
				write(t, Verb_VERB_PUT, 0)
			},
			"truncate": func(t *rapid.T) {
				resize(offset(t))
				h.finishEdit(h.commitLate(t, &Change{Verb: Verb_VERB_TRUNCATE, Target: &Target{Name: "f"}, Offset: int64(len(want))}))
			},
			"swap": func(t *rapid.T) {
				e, _ := h.file("f")
				if extents := h.view().extentsIn(e, offset(t), offset(t)); len(extents) > 0 {
					swap := h.prepare(e, extents, slab)
					if result := h.do(&Command_Swap{swap}); result.Outcome != Outcome_OUTCOME_DONE {
						t.Fatal(result)
					}
					lay(swap.From, swap.Chunks)
				}
			},
			"": func(t *rapid.T) {
				e, _ := h.file("f")
				for _, span := range [][2]int64{{0, e.Size}, {min(offset(t), e.Size), min(offset(t), e.Size)}} {
					from, to := min(span[0], span[1]), max(span[0], span[1])
					got := make([]int64, len(want))
					h.view().pages.scanExtents(e, from, to, func(x *entry.Extent) bool {
						for i := range x.Length {
							got[x.Offset+i] += x.Chunk.Offset + x.Skip + i
						}
						return true
					})
					if !slices.Equal(got[from:to], want[from:to]) {
						t.Fatalf("[%d, %d) is %v, want %v", from, to, got[from:to], want[from:to])
					}
				}
				checkInvariants(t, h.view(), []*Slab{slab})
			},
		})
	})
}

// With one of these numbers of extents before it, the file's last possible byte closes a page.
func TestAnAppendIsFoundAfterAFileOfTheLargestSizeWasCut(t *testing.T) {
	for pieces := 1; pieces < 50; pieces++ {
		m := newMetered()
		m.grow("f", pieces)
		m.change(m.request(Verb_VERB_OVERWRITE, "f", entry.MaxSize-1, m.pieces(1, 1)...))
		m.change(m.request(Verb_VERB_TRUNCATE, "f", int64(pieces)))
		m.grow("f", 1)
		if _, extents := m.file("f"); len(extents) != pieces+1 {
			t.Fatalf("%d of %d pieces are found", len(extents), pieces+1)
		}
	}
}
