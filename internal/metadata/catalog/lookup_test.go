package catalog

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// recordsRead returns a query's answer, and how many records its scans went through.
func (h *harness) recordsRead(query *Query) (a *Answer, scanned int) {
	a = NewView(h.settings, countingReader{h.store, &scanned}, h.now, h.now).Ask(query)
	return a, scanned
}

func TestAPageOfALayoutIsBoundedInBytes(t *testing.T) {
	h, slab := newWriter(t)
	blocks := &entry.Compression{}
	for i := range uint32(128) {
		blocks.PlainEnds, blocks.StoredEnds = append(blocks.PlainEnds, (i+1)<<18), append(blocks.StoredEnds, (i+1)<<10)
	}
	for range MaxPage {
		chunk := h.chunk(slab, 128<<10)
		chunk.Chunk.Compression = blocks
		h.change(&Change{Verb: Verb_VERB_APPEND, Target: &Target{Name: "b/f"}, Writer: slab.Writer, Chunks: []*NewChunk{chunk}})
	}
	fileQuery, extents := &FileQuery{Target: &Target{Name: "b/f"}, Reader: slab.Writer, Limit: MaxPage, To: entry.MaxSize}, 0
	if a := h.view().Lookup(fileQuery.Query()); !a.Deferred || len(a.Extents) > 0 {
		t.Errorf("a lookup took on %d extents", len(a.Extents))
	}
	for more := true; more; {
		a := h.view().Ask(fileQuery.Query())
		if a.SizeVT() > maxLayoutBytes*11/10 {
			t.Fatalf("a page has %d bytes", a.SizeVT())
		}
		more, extents, fileQuery.From = a.More, extents+len(a.Extents), a.Extents[len(a.Extents)-1].End()
	}
	if extents != MaxPage {
		t.Errorf("the pages have %d extents", extents)
	}
}

// newWriter returns a shard with one lease, and an open slab of its holder.
func newWriter(t *testing.T) (*harness, *Slab) {
	h := newHarness(time.Minute)
	renew := &Renew{Lease: &Lease{Holder: 1, Sequence: 1}}
	renew.Ticket = &h.do(&Command_Renew{renew}).Ticket
	if result := h.do(&Command_Renew{renew}); result.Outcome != Outcome_OUTCOME_DONE {
		t.Fatal(result)
	}
	return h, &Slab{Id: entry.NewID(1, 1<<30), Writer: 1}
}

func TestAListingOverExpiredNamesEndsEarlyAndGoesOn(t *testing.T) {
	h := newHarness(time.Minute)
	for i := range 3 * MaxListPage {
		h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: fmt.Sprint("b/", i)}, Expiry: &entry.Expiry{Ttl: int64(time.Second)}})
	}
	h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "b/live"}})
	h.now = h.now.Add(time.Minute)
	h.apply()
	for query := (&List{Prefix: "b/", Limit: 10}); ; {
		a, scanned := h.recordsRead(query.Query())
		if scanned > query.Visits()+1 {
			t.Fatalf("went through %d names", scanned)
		}
		if query.After = a.LastName; !a.More {
			if len(a.Listed) != 1 {
				t.Errorf("listed %v", a.Listed)
			}
			return
		}
	}
}

// Holds of slabs that are still open cannot be released, and stay in their queue.
func TestPendingGCPageThroughHoldsThatCannotBeReleasedYet(t *testing.T) {
	const holds = 5 * pendingGCPage / 2
	h, slab := newWriter(t)
	for range holds {
		slab.Id++
		h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "b/f"}, Writer: slab.Writer, Chunks: []*NewChunk{h.chunk(slab, 1)}})
	}
	pages := 0
	for page := (&Page{}); pages == 0 || page.AfterHold != 0; pages++ {
		a, scanned := h.recordsRead(&Query{Kind: &Query_PendingGc{page}})
		if scanned > pendingGCPage+10 {
			t.Fatalf("went through %d records", scanned)
		}
		page.AfterHold = a.PendingGc.LastHold
	}
	if pages != 3 {
		t.Errorf("took %d pages", pages)
	}
}
