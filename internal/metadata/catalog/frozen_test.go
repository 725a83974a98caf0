package catalog

import (
	"testing"
	"time"
)

// A rename over one name of a file changes that file's version, but in its own
// shard and a little after the decision. Until then no other name may show it.
func TestAFileIsStillUnderAllItsNamesWhileOneIsReplaced(t *testing.T) {
	h := newHarness(time.Minute)
	for _, name := range []string{"a", "b"} {
		h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: name}})
	}
	h.change(&Change{Verb: Verb_VERB_LINK, Target: &Target{Name: "a"}, Destination: "c"})
	begin := func(verb Verb, from, to string) *Transaction {
		return h.do(&Command_Change{&Change{Verb: verb, Target: &Target{Name: from}, Destination: to, Key: h.key("")}}).Transaction
	}
	link, rename := begin(Verb_VERB_LINK, "a", "b"), begin(Verb_VERB_RENAME, "b", "c")

	replaced := h.do(&Command_Lock{&Lock{Transaction: rename.Id, Name: "c"}}).Pointer
	h.do(&Command_Freeze{&Freeze{Transaction: rename.Id, Pointer: replaced}})
	h.do(&Command_Decide{&Decide{Transaction: rename.Id, Replaced: replaced, MayReplace: true}})

	if got := h.ask(&Query_FileQuery{&FileQuery{Target: &Target{Name: "a"}}}).Outcome(); got != Outcome_OUTCOME_BLOCKED {
		t.Errorf("a look through the other name ended with %v", got)
	}
	if got := h.transact(link, nil).Outcome; got != Outcome_OUTCOME_BLOCKED {
		t.Errorf("a link to the name that the rename freed ended with %v", got)
	}
}
