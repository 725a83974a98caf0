package catalog

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
)

// However parts were replaced, joined and compressed, the completed file is the chosen
// ones, and each of its extents can be found from its slab, as an evacuation must.
// A byte's content is played by the place at which it was first written.
func TestAnUploadBecomesItsChosenParts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, upload := newHarness(time.Minute).withLimits(drawLimits(t)), entry.UploadName("b/f", "00000000000000000000000000000000")
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		var slabs []*Slab
		for kind := range SlabKind(3) {
			slabs = append(slabs, h.do(&Command_CreateSlab{&Slab{Writer: 1, Serial: uint64(kind), Kind: kind}}).Slab)
		}
		type place [2]uint64
		placeOf := func(c *entry.Chunk) place { return place{c.Slab, uint64(c.Offset)} }
		stored, parts, written := map[place][]int{}, map[int64][]int{}, 0
		content := func(extents []*entry.Extent, from, to int64) []int {
			bytes := make([]int, to-from)
			for _, x := range extents {
				copy(bytes[x.Offset-from:], stored[placeOf(x.Chunk)][x.Skip:][:x.Length])
			}
			return bytes
		}
		h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: upload}})
		t.Repeat(map[string]func(*rapid.T){
			"put a part": func(t *rapid.T) {
				c := &Change{Verb: Verb_VERB_PUT_PART, Target: &Target{Name: upload}, Writer: 1, Offset: rapid.Int64Range(1, 6).Draw(t, "number")}
				parts[c.Offset] = nil
				for _, length := range rapid.SliceOfN(rapid.Int64Range(1, 5), 0, 30).Draw(t, "lengths") {
					chunk := h.chunk(rapid.SampledFrom(slabs).Draw(t, "slab"), length)
					for range length {
						written++
						stored[placeOf(chunk.Chunk)] = append(stored[placeOf(chunk.Chunk)], written)
					}
					c.Chunks, parts[c.Offset] = append(c.Chunks, chunk), append(parts[c.Offset], stored[placeOf(chunk.Chunk)]...)
				}
				h.finishEdit(h.commitLate(t, c))
			},
			"repack": func(t *rapid.T) {
				e, _ := h.file(upload)
				offset := rapid.Int64Range(0, e.Size)
				if extents := h.view().extentsIn(e, offset.Draw(t, "from"), offset.Draw(t, "to")); len(extents) > 0 {
					swap := h.prepare(e, extents, slabs[SlabKind_SLAB_KIND_PACK])
					chunk := swap.Chunks[0].Chunk
					stored[placeOf(chunk)] = content(extents, swap.From, swap.To)
					if plain := uint32(chunk.Length); plain > 6 {
						chunk.Length, chunk.Compression = 5, &entry.Compression{PlainEnds: []uint32{3, plain}, StoredEnds: []uint32{3, 5}}
					}
					if result := h.do(&Command_Swap{swap}); result.Outcome != Outcome_OUTCOME_DONE {
						t.Fatal(result)
					}
				}
			},
			"": func(t *rapid.T) { checkInvariants(t, h.view(), slabs) },
		})

		assembly, want := &Assembly{}, []int{}
		for _, number := range slices.Sorted(maps.Keys(parts)) {
			if rapid.Bool().Draw(t, "chosen") {
				assembly.Parts, want = append(assembly.Parts, &ChosenPart{Number: number}), append(want, parts[number]...)
			}
		}
		id := h.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: upload}, Destination: "b/f", Key: h.key("")}}).Transaction.Id
		file := h.finishEdit(h.do(&Command_Decide{&Decide{Transaction: id, Assembly: assembly}})).Info.File
		h.sweepAfter(0)
		v := h.view()
		e := v.entries.live(file)
		extents := v.extentsIn(e, 0, entry.MaxSize)
		if got := content(extents, 0, e.Size); !slices.Equal(got, want) {
			t.Fatalf("the file is %v, want %v", got, want)
		}
		for _, x := range extents {
			if x.Chunk.Staged {
				continue
			}
			evicted, batch := h.shard.entries.live(file), h.store.NewBatch()
			evicted.Progress.DirtyFrom = entry.MaxSize
			h.shard.use(batch)
			backRef := load[BackRef](v.r, backRefSpace.key(x.Chunk.Slab, uint64(x.Chunk.Offset)))
			if h.shard.evict(x.Chunk.Slab, backRef); evicted.Progress.DirtyFrom > x.Offset {
				t.Fatalf("%v is not found from its back-reference %v", x, backRef)
			}
		}
		if checkInvariants(t, v, slabs); len(v.queued(partSpace, 1)) > 0 {
			t.Fatal("parts outlive their upload")
		}
	})
}
