package catalog

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// withLog returns a harness with one file of so many compressed appends, and a query for its layout.
func withLog(appends int) (*harness, *Query) {
	h := newHarness(time.Minute)
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0)), KeepsTimes: true}})
	for range appends {
		chunk := h.chunk(&Slab{Id: entry.NewID(1, 1<<20)}, 200)
		chunk.Chunk.Macs, chunk.Chunk.Compression = make([]byte, 14), &entry.Compression{PlainEnds: []uint32{1000}, StoredEnds: []uint32{200}}
		h.commit(&Change{Target: &Target{Name: "b/f"}, Writer: 1, Chunks: []*NewChunk{chunk}})
	}
	return h, (&FileQuery{Target: &Target{Name: "b/f"}, Reader: 1, Limit: MaxPage, To: entry.MaxSize}).Query()
}

func TestALayoutIsSentAsAPageOnlyFromItsVersionOn(t *testing.T) {
	h, query := withLog(30)
	for _, version := range []uint32{protocol.PagedLayouts - 1, protocol.PagedLayouts} {
		h.do(&Command_AdoptVersion{version})
		view := h.view()
		view.SendPages()
		a := view.Ask(query)
		if paged := len(a.ExtentPage) > 0; paged != (version == protocol.PagedLayouts) || UnpackAll([]*Answer{a}) != nil || !a.EqualVT(h.view().Ask(query)) {
			t.Errorf("at version %d the answer is %v, and was a page: %v", version, a, paged)
		}
	}
}

// The model decodes every extent. The file has gaps, cut extents, and some from before its shard kept times.
func TestAnAnswerHasTheExtentsThatOverlapItsRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(time.Minute).withLimits(drawLimits(t))
		writes, offsets := rapid.IntRange(1, 30).Draw(t, "writes"), rapid.Int64Range(0, 200)
		alwaysKeptTimes := rapid.Bool().Draw(t, "always kept times")
		for i := range writes {
			h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1, Sequence: h.index}, Ticket: new(uint64(0)), KeepsTimes: alwaysKeptTimes || i > writes/2}})
			chunk := h.chunk(&Slab{Id: entry.NewID(1, 1<<20+uint64(i%3)), Kind: SlabKind(i % 2)}, rapid.Int64Range(1, 20).Draw(t, "length"))
			h.now = h.now.Add(time.Second)
			h.change(&Change{Verb: Verb(min(i, 1)) * Verb_VERB_OVERWRITE, Target: &Target{Name: "b/f"}, Offset: offsets.Draw(t, "offset"), Writer: 1, Chunks: []*NewChunk{chunk}})
		}
		q := &FileQuery{Target: &Target{Name: "b/f"}, Reader: 1, From: offsets.Draw(t, "from"), To: offsets.Draw(t, "to"), Limit: rapid.Int32Range(1, 20).Draw(t, "limit"), Detail: true}
		v := h.view()
		a := v.Ask(q.Query())
		want := v.extentsIn(a.Entry, a.From, a.To)
		more := len(want) > int(q.Limit)
		want = want[:min(len(want), int(q.Limit))]
		same := func(got, want *entry.Extent) bool { return got.EqualVT(v.widened(a.Entry, want)) }
		holds := func(hold *Hold, slab uint64) bool { return hold.Slab == slab }
		if a.More != more || !slices.EqualFunc(a.Extents, want, same) || !slices.EqualFunc(a.Holds, entry.Slabs(want), holds) {
			t.Fatalf("%v is answered with %v, and not with %v", q, a, want)
		}
		q.Detail = false
		if brief := v.Ask(q.Query()); brief.More != more || !slices.EqualFunc(brief.Extents, a.Extents, (*entry.Extent).EqualVT) {
			t.Fatalf("%v is answered with %v, and with details with %v", q, brief, a)
		}
	})
}

func TestAPageThatIsCutInsideAnExtentIsRefused(t *testing.T) {
	page := appendExtent(nil, &entry.Extent{Length: 5, Chunk: &entry.Chunk{Slab: 1, Length: 5}})
	for length := 1; length < len(page); length++ {
		if UnpackAll([]*Answer{{ExtentPage: page[:length]}}) == nil {
			t.Errorf("%d of %d bytes pass for a page", length, len(page))
		}
	}
}

// BenchmarkLayout times what the leader and its client together pay for each extent of an answer.
func BenchmarkLayout(b *testing.B) {
	const extents = 1000
	h, query := withLog(extents)
	h.do(&Command_AdoptVersion{protocol.PagedLayouts})
	for form, prepare := range map[string]func(*View){"list": func(*View) {}, "page": (*View).SendPages} {
		b.Run(form, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				view, got := h.view(), &Answer{}
				prepare(view)
				if got.UnmarshalVT(appendEncoded(nil, view.Ask(query))) != nil || UnpackAll([]*Answer{got}) != nil || len(got.Extents) != extents {
					b.Fatal(got)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*extents), "ns/extent")
		})
	}
}
