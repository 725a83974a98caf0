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

// The second append counts on the first, and is refused while that waits for a raise. If a repeat
// of the entry let the first through, that refusal would pass for final.
func TestARepeatedEntryRepeatsItsWaitForARaise(t *testing.T) {
	l := newLongLog(time.Hour)
	l.now = l.now.Add(30 * time.Minute)
	e, _ := l.file(logTarget.Name)
	first, second := l.write(Verb_VERB_APPEND, 0, 1), l.write(Verb_VERB_APPEND, 0, 1)
	second.Conditions = &Conditions{Size: new(e.Size + totalLength(first.Chunks))}
	for attempt := range uint64(10) {
		first.Attempt, second.Attempt = attempt+1, attempt+1
		l.apply(&Command{Kind: &Command_Change{first}}, &Command{Kind: &Command_Change{second}})
		if results := l.apply(&Command{Kind: &Command_Change{first}}, &Command{Kind: &Command_Change{second}}); results[0].Outcome == Outcome_OUTCOME_DONE {
			if results[1].Outcome != Outcome_OUTCOME_DONE {
				t.Errorf("the first append landed, and the second got %v", results[1].Outcome)
			}
			return
		}
	}
	t.Error("the raise never ended")
}
