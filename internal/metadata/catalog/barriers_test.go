package catalog

import (
	"testing"
	"time"
)

func TestABarrierHoldsOffNewerWritesOnlyUntilItsRequestIsBackOrItRunsOut(t *testing.T) {
	h := newHarness(time.Minute)
	write := func(verb Verb, began time.Time, timing *Timing) *Command {
		at := began.UnixNano()
		return &Command{Kind: &Command_Change{&Change{Verb: verb, Target: &Target{Name: "b/a"}, Key: h.key(""), BeganAt: at, AwaitedAt: at, Timing: timing}}}
	}
	want := func(what string, outcome Outcome, commands ...*Command) {
		t.Helper()
		for _, result := range h.apply(commands...) {
			if result.Outcome != outcome {
				t.Fatalf("%s got %v", what, result.Outcome)
			}
		}
		h.restart()
		h.now = h.now.Add(100 * time.Millisecond)
	}
	contender, early := &Timing{Process: 1, Barrier: int64(time.Second)}, h.now.Add(-time.Second)
	for _, comesBack := range []bool{true, false} {
		want("an append", Outcome_OUTCOME_DONE, write(Verb_VERB_APPEND, h.now, nil))
		want("the contender", Outcome_OUTCOME_SUPERSEDED, write(Verb_VERB_PUT, early, contender))
		want("an older append", Outcome_OUTCOME_DONE, write(Verb_VERB_APPEND, early, nil))
		first, second := write(Verb_VERB_APPEND, h.now, nil), write(Verb_VERB_APPEND, early, nil)
		first.GetChange().Attempt, second.GetChange().Attempt = 1, 2
		want("a batch that begins with a newer append", Outcome_OUTCOME_ABORTED, first, second)
		want("a rename onto the name", Outcome_OUTCOME_ABORTED, &Command{Kind: &Command_Lock{&Lock{Transaction: 1, Name: "b/a", BeganAt: h.now.UnixNano()}}})
		if comesBack {
			want("its next try", Outcome_OUTCOME_DONE, write(Verb_VERB_PUT, h.now, contender))
		} else {
			h.now = h.now.Add(time.Second)
		}
	}
	want("an append after the barrier", Outcome_OUTCOME_DONE, write(Verb_VERB_APPEND, h.now, nil))
}
