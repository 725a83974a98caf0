package catalog

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

func TestAFileThatExpiresDuringItsRenameLeavesNoName(t *testing.T) {
	h := newHarness(time.Minute)
	h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "a"}, Expiry: &entry.Expiry{Ttl: int64(time.Second)}})
	rename := h.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: "a"}, Destination: "b", Key: h.key("")}}).Transaction
	h.do(&Command_Lock{&Lock{Transaction: rename.Id, Name: "b"}})
	if result := h.do(&Command_Decide{&Decide{Transaction: rename.Id}}); result.Info == nil {
		t.Fatalf("the rename ended with %v", result.Outcome)
	}
	h.now = h.now.Add(time.Minute)
	h.do(&Command_Sweep{&Sweep{}})
	h.do(&Command_Unlock{&Unlock{Transaction: rename.Id, Name: "b", File: rename.Source.File}})
	h.do(&Command_ForgetTransaction{rename.Id})
	if names := firstKeys(h.store, bindingSpace.key(), bindingSpace.end(), 1); len(names) > 0 {
		t.Fatalf("%q is bound for ever", names[0][1:])
	}
}

func TestEmptyingALongFileLeavesItsExtentsToSweeps(t *testing.T) {
	const pieces = 640
	h := newHarness(time.Minute)
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	slab := h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab
	add := func() {
		h.change(&Change{Target: &Target{Name: "log"}, Writer: 1, Chunks: []*NewChunk{h.chunk(slab, 1)}})
	}
	live := func() int64 { return h.view().holds.get(slab.Id).LiveBytes }
	for range pieces {
		add()
	}
	h.change(&Change{Verb: Verb_VERB_TRUNCATE, Target: &Target{Name: "log"}})
	if live() != pieces {
		t.Fatalf("one commit walked %d extents", pieces-live())
	}
	add()
	h.do(&Command_Sweep{&Sweep{}})
	if e, extents := h.file("log"); e.Size != 1 || len(extents) != 1 || live() != 1 {
		t.Fatalf("%d bytes in %d extents, and %d live", e.Size, len(extents), live())
	}
}
