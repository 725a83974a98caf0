package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// The model knows which appends each key's last download had, and when that was.
func TestADeletionIsRefusedWhileADownloadLacksAppends(t *testing.T) {
	type download struct {
		at      time.Time
		appends int
	}
	for seed := range uint64(60) {
		t := &dice{t, rand.New(rand.NewPCG(seed, 0))}
		h, target, downloads := newNotingHarness(), &Target{Name: "b/log"}, map[uint64]download{}
		appends, grown := 0, false
		for step := range 200 {
			switch reader := uint64(1 + 2*t.IntN(2)); t.IntN(9) {
			case 0, 1:
				h.appendTo(target, 1)
				appends, grown = appends+1, true
			case 2:
				h.change(&Change{Verb: anyOf(t, []Verb{Verb_VERB_PUT, Verb_VERB_DELETE}), Target: target})
				grown = false
			case 3, 4:
				if info := h.ask(&Query_FileQuery{&FileQuery{Target: target}}).Result.Info; info != nil {
					served := &Served{File: info.File, RewriteVersion: info.RewriteVersion, Size: info.Size, Ranges: []*ServedRange{{To: info.Size}}}
					h.do(&Command_NoteRead{&NoteRead{Name: target.Name, Reader: reader, Served: served}})
					downloads[reader] = download{h.now, appends}
				}
			case 5:
				h.now = h.now.Add(time.Duration(t.IntN(3)) * 25 * time.Minute)
				h.sweepAll()
				h.restart()
			default:
				last, existed := downloads[reader], h.ask(&Query_FileQuery{&FileQuery{Target: target}}).Result.Info != nil
				want := grown && last.appends < appends && h.now.Sub(last.at) < time.Hour
				got := h.change(&Change{Verb: Verb_VERB_DELETE, Target: target, MayBeMissing: true, Reader: reader}).Outcome
				if want && got != Outcome_OUTCOME_UNREAD || !want && got != Outcome_OUTCOME_DONE {
					t.Fatalf("seed %d, step %d: got %v, want a refusal: %v", seed, step, got, want)
				}
				if !want && existed {
					grown = false
					delete(downloads, reader)
				}
			}
		}
		h.change(&Change{Verb: Verb_VERB_DELETE, Target: target})
		h.now = h.now.Add(ServedLife + time.Hour)
		if h.sweepAll(); h.view().names.get(target.Name) != nil {
			t.Fatalf("seed %d: the name's record stays", seed)
		}
	}
}

// The model has a flag for each MiB of a log that the key was served.
func TestADeletionIsRefusedUnlessTheRangesCoverTheGrowth(t *testing.T) {
	const mib, least = 1 << 20, leastRangedDownload >> 20
	for seed := range uint64(500) {
		t := &dice{t, rand.New(rand.NewPCG(seed, 1))}
		h, target, growing := newNotingHarness(), &Target{Name: "b/log"}, t.IntN(2) == 0
		info := h.appendTo(target, int64(1+t.IntN(20))*mib).Info
		firstSize, served := int(info.Size/mib), make([]bool, info.Size/mib)
		for read := range 1 + t.IntN(5) {
			if read > 0 && t.IntN(3) == 0 {
				info, served = h.appendTo(target, mib).Info, append(served, false)
			}
			from := t.IntN(len(served)) * t.IntN(2)
			to := anyOf(t, []int{from + 1, min(from+least, len(served)), len(served)})
			ranges := []*ServedRange{{From: int64(from) * mib, To: int64(to) * mib}}
			h.do(&Command_NoteRead{&NoteRead{Name: target.Name, Reader: 1, Served: &Served{File: info.File, Size: info.Size, Ranges: ranges, Growing: growing}}})
			if gap := slices.Index(served, false); to >= firstSize || to-from >= least || gap >= max(least, from) {
				copy(served[from:to], slices.Repeat([]bool{true}, to-from))
			}
		}
		want := slices.Contains(served[firstSize:], false) || growing && slices.Index(served, false) >= least
		if got := h.change(&Change{Verb: Verb_VERB_DELETE, Target: target, Reader: 1}).Outcome; (got == Outcome_OUTCOME_UNREAD) != want {
			t.Fatalf("seed %d: a deletion gets %v with %v served, and %d MiB at first", seed, got, served, firstSize)
		}
	}
}

func TestAnOverwriteDoesNotHideAnAppend(t *testing.T) {
	for verb, want := range map[Verb]Outcome{Verb_VERB_OVERWRITE: Outcome_OUTCOME_UNREAD, Verb_VERB_PUT: Outcome_OUTCOME_DONE} {
		h, target := newNotingHarness(), &Target{Name: "b/log"}
		info := h.appendTo(target, 5).Info
		h.do(&Command_NoteRead{&NoteRead{Name: target.Name, Reader: 1, Served: &Served{File: info.File, Size: 5}}})
		h.appendTo(target, 5)
		change := &Change{Verb: verb, Target: target, Writer: 1, Chunks: []*NewChunk{h.chunk(h.openSlab(), 8)}}
		if verb == Verb_VERB_PUT {
			change.Attributes = &entry.Attributes{Tag: "its MD5"}
		}
		h.change(change)
		if got := h.change(&Change{Verb: Verb_VERB_DELETE, Target: target, Reader: 1}).Outcome; got != want {
			t.Errorf("after %v, a deletion gets %v", verb, got)
		}
	}
}

func TestKeysBeyondANamesRoomAreStillGuarded(t *testing.T) {
	h, target := newNotingHarness(), &Target{Name: "b/log"}
	info := h.appendTo(target, 1).Info
	const last = 4*maxEarlierReads + 1
	for reader := uint64(1); reader <= last; reader += 2 {
		h.do(&Command_NoteRead{&NoteRead{Name: target.Name, Reader: reader, Served: &Served{File: info.File, Size: 1}}})
	}
	h.appendTo(target, 1)
	got, kept := h.change(&Change{Verb: Verb_VERB_DELETE, Target: target, Reader: last}).Outcome, h.view().names.get(target.Name).EarlierReads
	if got != Outcome_OUTCOME_UNREAD || len(kept) > maxEarlierReads+1 {
		t.Errorf("the last key's deletion gets %v, beside %d records", got, len(kept))
	}
}

func newNotingHarness() *harness {
	h := newHarness(time.Minute)
	h.do(&Command_AdoptVersion{protocol.NotedDownloads})
	return h
}

func (h *harness) appendTo(target *Target, bytes int64) *Result {
	return h.change(&Change{Target: target, Writer: 1, Chunks: []*NewChunk{h.chunk(h.openSlab(), bytes)}})
}
