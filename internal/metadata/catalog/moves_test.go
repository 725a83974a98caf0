package catalog

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The model knows when each key was last served an earlier version, and has read nothing whole that it looked up since.
func TestADeletionIsRefusedWhileItsSenderMayLackLines(t *testing.T) {
	type lookup struct {
		note *NoteRead
		step int
	}
	type lack struct {
		since time.Time
		step  int
	}
	for seed := range uint64(40) {
		t := &dice{t, rand.New(rand.NewPCG(seed, 0))}
		h, target, exists, lacks := newHarness(time.Minute), &Target{Name: "b/log"}, false, map[uint64]lack{}
		var lookups []lookup
		for step := range 200 {
			switch reader := uint64(1 + t.IntN(2)); t.IntN(9) {
			case 0, 1:
				h.change(&Change{Target: target})
				exists = true
			case 2:
				h.change(&Change{Verb: Verb_VERB_RENAME, Target: target, Destination: "b/log.1"})
				exists = false
			case 3:
				h.do(&Command_NoteRead{&NoteRead{Name: target.Name, Reader: reader}})
				lacks[reader] = lack{h.now, step}
			case 4:
				for _, r := range h.ask(&Query_FileQuery{&FileQuery{Target: target}}).Result.EarlierReads {
					lookups = append(lookups, lookup{&NoteRead{Name: target.Name, Reader: r.Reader, Ends: r.Serial}, step})
				}
			case 5: // It may come late, and twice.
				if len(lookups) > 0 {
					l := anyOf(t, lookups[max(len(lookups)-3, 0):])
					if h.do(&Command_NoteRead{l.note}); l.step > lacks[l.note.Reader].step {
						delete(lacks, l.note.Reader)
					}
				}
			case 6:
				h.now = h.now.Add(time.Duration(t.IntN(14)) * time.Hour)
				h.sweepAll()
				h.restart()
			default:
				reader *= uint64(min(t.IntN(4), 1)) // Some have a condition, or come through the other API.
				want := exists && h.now.Sub(lacks[reader].since) < 24*time.Hour
				got := h.change(&Change{Verb: Verb_VERB_DELETE, Target: target, MayBeMissing: true, Reader: reader}).Outcome
				if exists = want; want && got != Outcome_OUTCOME_UNREAD || !want && got != Outcome_OUTCOME_DONE {
					t.Fatalf("seed %d, step %d: got %v, want a refusal: %v", seed, step, got, want)
				}
			}
		}
		h.change(&Change{Verb: Verb_VERB_DELETE, Target: target})
		h.now = h.now.Add(earlierReadLife + time.Hour)
		if h.sweepAll(); h.view().names.get(target.Name) != nil {
			t.Fatalf("seed %d: the name's record stays", seed)
		}
	}
}

func TestANameHasRoomForTheEarlierReadsOfSoManyKeys(t *testing.T) {
	h := newHarness(time.Minute)
	note := func(reader uint64) Outcome {
		return h.do(&Command_NoteRead{&NoteRead{Name: "b/log", Reader: reader}}).Outcome
	}
	for reader := range uint64(maxEarlierReads) {
		note(reader + 1)
	}
	if known, further := note(1), note(maxEarlierReads+1); known != Outcome_OUTCOME_DONE || further != Outcome_OUTCOME_CONDITION_FAILED {
		t.Errorf("a known key got %v, and a further one %v", known, further)
	}
}
