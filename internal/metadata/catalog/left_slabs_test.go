package catalog

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// A writer repeats its report for up to an hour, so one can arrive at any point of the slab's life.
func TestALateReportNeitherChangesARecordNorBringsOneBack(t *testing.T) {
	h := newHarness(time.Minute)
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	made := h.do(&Command_CreateSlab{&Slab{Writer: 1, Kind: SlabKind_SLAB_KIND_STAGING, Copies: []*Copy{{Store: "store-1"}}}}).Slab
	batch := h.store.NewBatch()
	h.shard.Resume(batch, 1000) // As after any power cut.
	h.shard.Flush(batch)
	batch.Commit()
	afterReport := func(id uint64) *Slab {
		h.do(&Command_LeaveSlab{&LeaveSlab{Slab: id, Writer: 1, Length: 9, Record: made}})
		return h.view().slabs.get(id)
	}

	skipped, unissued, anotherShards := entry.NewID(1, 500), entry.NewID(1, 2000), entry.NewID(2, 500)
	if afterReport(skipped) == nil {
		t.Fatal("a slab of the log's lost part has no record")
	}
	for _, id := range []uint64{made.Id, skipped} {
		closed := h.do(&Command_CloseSlab{&CloseSlab{Slab: id, Length: 5, Holders: []uint32{1}}}).Slab
		if now := afterReport(id); !now.EqualVT(closed) {
			t.Errorf("%v has become %v", closed, now)
		}
	}
	h.do(&Command_Released{&Released{Slab: made.Id, Shard: 1}})
	h.do(&Command_ForgetSlab{made.Id})
	for _, id := range []uint64{made.Id, unissued, anotherShards} {
		if now := afterReport(id); now != nil {
			t.Errorf("an id that this shard has not skipped has got the record %v", now)
		}
	}
}
