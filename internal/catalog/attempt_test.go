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
