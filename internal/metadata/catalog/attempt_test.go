package catalog

import (
	"testing"
	"time"
)

// An entry whose answer was lost is proposed again. The append that it refused
// the first time must not land now, behind the one that came after it.
func TestARepeatedEntryRepeatsItsRefusals(t *testing.T) {
	h := newHarness(time.Minute)
	ifExists := &Change{Target: &Target{Name: "f"}, Key: h.key("a"), Attempt: 1, Conditions: &Conditions{Match: []string{"*"}}}
	creates := &Change{Target: &Target{Name: "f"}, Key: h.key("b"), Attempt: 1}
	for range 2 {
		results := h.apply(&Command{Kind: &Command_Change{ifExists}}, &Command{Kind: &Command_Change{creates}})
		if results[0].Outcome != Outcome_OUTCOME_CONDITION_FAILED || results[1].Info.GetVersion() != 1 {
			t.Fatalf("got %v", results)
		}
		h.restart()
	}
	ifExists.Attempt++
	if result := h.change(ifExists); result.Info.GetVersion() != 2 {
		t.Fatalf("a new attempt got %v", result)
	}
}

// The second append counts on the first, and is refused while that waits for an edit. If a repeat
// of the entry let the first through, that refusal would pass for final.
func TestARepeatedEntryRepeatsItsWaitForAnEdit(t *testing.T) {
	l := newLongLog(time.Hour)
	cut := l.commit(l.write(Verb_VERB_TRUNCATE, 2*MaxPage+2, 0))
	first, second := l.write(Verb_VERB_APPEND, 0, 1), l.write(Verb_VERB_APPEND, 0, 1)
	second.Conditions = &Conditions{Size: new(cut.Info.Size + totalLength(first.Chunks))}
	for attempt, want := range [][2]Outcome{{Outcome_OUTCOME_EDIT_PENDING, Outcome_OUTCOME_CONDITION_FAILED}, {}} {
		first.Attempt, second.Attempt = uint64(attempt+1), uint64(attempt+1)
		for range 2 {
			results := l.apply(&Command{Kind: &Command_Change{first}}, &Command{Kind: &Command_Change{second}})
			if got := [2]Outcome{results[0].Outcome, results[1].Outcome}; got != want {
				t.Fatalf("attempt %d got %v, want %v", attempt+1, got, want)
			}
			l.finishEdit(cut)
		}
	}
}

// The same holds for an append that would raise many holds, and finds its log entry's budget used up.
func TestARepeatedEntryRepeatsItsWaitForARaise(t *testing.T) {
	l := newLog(time.Hour, 2)
	e, _ := l.file(logTarget.Name)
	first, second := l.write(Verb_VERB_APPEND, 0, MaxPage), l.write(Verb_VERB_APPEND, 0, 1)
	second.Conditions = &Conditions{Size: new(e.Size + totalLength(first.Chunks))}
	for attempt, want := range [][2]Outcome{{Outcome_OUTCOME_BUSY, Outcome_OUTCOME_CONDITION_FAILED}, {}} {
		first.Attempt, second.Attempt = uint64(attempt+1), uint64(attempt+1)
		if attempt == 0 {
			l.shard.Limits.Budget = 0
		}
		for range 2 {
			results := l.apply(&Command{Kind: &Command_Change{first}}, &Command{Kind: &Command_Change{second}})
			if got := [2]Outcome{results[0].Outcome, results[1].Outcome}; got != want {
				t.Fatalf("attempt %d got %v, want %v", attempt+1, got, want)
			}
			l.restart() // The budget is whole again.
		}
	}
}
