package catalog

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
)

// The model is the list of all a file's extents. The range may be empty or backwards, as in a check that anybody has made up.
func TestAWindowKeepsWhatStaysAndCountsWhatGoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, offsets := newHarness(time.Minute).withLimits(drawLimits(t)), rapid.Int64Range(0, 120)
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		for i := range rapid.IntRange(1, 30).Draw(t, "writes") {
			chunk := h.chunk(&Slab{Id: entry.NewID(1, 1<<20+uint64(i%4)), Kind: SlabKind(i % 2)}, rapid.Int64Range(1, 20).Draw(t, "length"))
			h.change(&Change{Verb: Verb(min(i, 1)) * Verb_VERB_OVERWRITE, Target: &Target{Name: "b/f"}, Offset: offsets.Draw(t, "offset"), Writer: 1, Chunks: []*NewChunk{chunk}})
		}
		e, all := h.file("b/f")
		from, to, limit := offsets.Draw(t, "from"), offsets.Draw(t, "to"), rapid.IntRange(0, 40).Draw(t, "limit")
		var visited, overlapping, left, right []*entry.Extent
		w := h.view().pages.window(e, from, to, limit, func(x *entry.Extent) { visited = append(visited, x.CloneVT()) })
		var counted tally
		var losses []loss
		for _, x := range all {
			if x.End() > from && x.Offset < w.to {
				overlapping, left, right = append(overlapping, x), append(left, x.Clip(0, from)), append(right, x.Clip(w.to, entry.MaxSize))
				if counted.add(e, x); from < to {
					losses = append(losses, lossOf(x.Clip(from, w.to)))
				}
			}
		}
		same := func(got, want []*entry.Extent) bool {
			return slices.EqualFunc(got, slices.DeleteFunc(want, func(x *entry.Extent) bool { return x == nil }), (*entry.Extent).EqualVT)
		}
		if !same(visited, overlapping) || !same(w.left, left) || !same(w.right, right) || w.overlapping != counted || !slices.Equal(w.losses, losses) {
			t.Fatalf("the window on [%d, %d) of %v is %+v, and has visited %v", from, to, all, w, visited)
		}
		read := slices.Concat(w.before, visited, w.after)
		if first := slices.IndexFunc(all, func(x *entry.Extent) bool { return len(read) > 0 && x.EqualVT(read[0]) }); len(read) > 0 && !same(read, all[first:][:len(read)]) {
			t.Fatalf("%v are no run of %v", read, all)
		}
		if w.to != to && len(visited) <= limit {
			t.Fatalf("the window ends at %d after %d extents of %d", w.to, len(visited), limit)
		}
	})
}
