package catalog

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// packed returns a shard whose files, named by number, share one fenced slab.
func packed(files int, expiry *entry.Expiry) (*harness, uint64) {
	h := newHarness(time.Minute)
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	slab := h.do(&Command_CreateSlab{&Slab{Writer: 1, Kind: SlabKind_SLAB_KIND_PACK}}).Slab
	for i := range files {
		h.change(&Change{Target: &Target{Name: fmt.Sprint(i)}, Writer: 1, Chunks: []*NewChunk{h.chunk(slab, 10)}, Expiry: expiry})
		e, _ := h.file(fmt.Sprint(i))
		h.do(&Command_RepackReport{&RepackReport{File: e.Id, Round: e.Progress.Round, Marks: e.Progress.Marks, ContentVersion: e.ContentVersion}})
	}
	h.do(&Command_ExpireLease{&ExpireLease{Holder: 1, RenewedAt: h.view().leases.get(1).RenewedAt}})
	return h, slab.Id
}

// sweepAfter lets time pass, does all that is due, and returns how many sweeps that took.
func (h *harness) sweepAfter(pause time.Duration) (sweeps int) {
	h.now = h.now.Add(pause)
	for sweeps = 1; h.do(&Command_Sweep{&Sweep{}}).SweepAgain; sweeps++ {
		h.restart()
	}
	return sweeps
}

func TestFilesThatExpireTogetherGoInShortCommits(t *testing.T) {
	const files = 10 * sweepLimit
	h, slab := packed(files, &entry.Expiry{Ttl: int64(time.Minute)})
	if sweeps, left := h.sweepAfter(time.Minute), h.view().summary.Files; sweeps < 10 || left != 0 {
		t.Fatalf("%d files are left after %d sweeps", left, sweeps)
	}
	h.do(&Command_ReleaseHold{slab})
	if sweeps := h.sweepAfter(usageSampleInterval); sweeps < 2 {
		t.Error("one commit forgot all back-references")
	}
	for _, of := range []space{entrySpace, holdSpace, backRefSpace, expiryQueue, usageSampleQueue, sparseQueue, vacatedQueue} {
		if len(h.view().queued(of, 1)) > 0 {
			t.Errorf("keys are left in space %c", of)
		}
	}
}

func TestSurvivorsMoveOnlyOnceTheirSlabHasStoppedShrinking(t *testing.T) {
	for name, c := range map[string]struct{ shrinkingWatches, wantWatches int }{
		"at rest":       {0, 1},
		"for a while":   {3, 4},
		"never at rest": {100, mostExtensions + 1},
	} {
		live := 400
		h, _ := packed(live, nil)
		shrinkTo := func(files int) {
			for ; live > files; live-- {
				h.change(&Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: fmt.Sprint(live - 1)}})
			}
		}
		shrinkTo(live/2 - 1)
		watches := 0
		for ; h.view().summary.BacklogFiles == 0 && live > 0 && watches < 100; watches++ {
			if watches < c.shrinkingWatches {
				shrinkTo(live * 3 / 4)
			}
			h.sweepAfter(usageSampleInterval)
		}
		if queued := h.view().summary.BacklogFiles; watches != c.wantWatches || queued != int64(live) {
			t.Errorf("%s: %d of %d survivors were queued after %d watches", name, queued, live, watches)
		}
	}
}

// A repacker's slab may lose all that it has before it gets its next chunk.
func TestASlabThatDiedAndGotALittleMoreIsEmptied(t *testing.T) {
	h := newHarness(time.Minute)
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	slab := h.do(&Command_CreateSlab{&Slab{Writer: 1, Kind: SlabKind_SLAB_KIND_PACK}}).Slab
	h.change(&Change{Target: &Target{Name: "large"}, Writer: 1, Chunks: []*NewChunk{h.chunk(slab, 1000)}})
	h.change(&Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: "large"}})
	h.change(&Change{Target: &Target{Name: "small"}, Writer: 1, Chunks: []*NewChunk{h.chunk(slab, 1)}})
	h.do(&Command_ExpireLease{&ExpireLease{Holder: 1, RenewedAt: h.view().leases.get(1).RenewedAt}})
	h.sweepAfter(usageSampleInterval)
	if hold := h.view().holds.get(slab.Id); !hold.Sparse {
		t.Errorf("one byte keeps the slab for ever: %v", hold)
	}
}

func TestARepackReportTakesAnExpiredFileOutOfTheRepackQueue(t *testing.T) {
	h := newHarness(time.Minute)
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	slab := h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab
	file := h.change(&Change{Target: &Target{Name: "f"}, Writer: 1, Chunks: []*NewChunk{h.chunk(slab, 1)}, Expiry: &entry.Expiry{Ttl: int64(time.Hour)}}).Info.File
	for _, want := range []int64{1, 0} {
		h.now = h.now.Add(30 * time.Minute)
		if h.do(&Command_RepackReport{&RepackReport{File: file}}); h.view().summary.BacklogFiles != want {
			t.Fatalf("want %d files in the queue: %v", want, h.view().summary)
		}
		checkInvariants(t, h.view(), []*Slab{slab})
	}
}
