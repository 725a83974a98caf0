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

// contest has writes of a present moment, and commands of a waiting sender that all of them supersede.
type contest struct {
	*harness
	t *testing.T
}

func (h contest) write(name string) Outcome {
	h.now = h.now.Add(time.Millisecond)
	return h.do(&Command_Change{&Change{Verb: Verb_VERB_APPEND, Target: &Target{Name: name}, Key: h.key(""), BeganAt: h.now.UnixNano()}}).Outcome
}

func (h contest) contend(c *Change, name string, request int64, want Outcome) {
	h.t.Helper()
	c.Target, c.Key, c.Timing = &Target{Name: name}, h.key(""), &Timing{Process: 1, Began: request, Barrier: int64(time.Second)}
	c.BeganAt, c.AwaitedAt = h.now.Add(-time.Minute).UnixNano(), h.now.Add(-time.Minute).UnixNano()
	if got := h.do(&Command_Change{c}).Outcome; got != want {
		h.t.Fatalf("a %v got %v", c.Verb, got)
	}
}

func (h contest) wantWrite(name string, want Outcome) {
	h.t.Helper()
	if got := h.write(name); got != want {
		h.t.Fatalf("an append to %s got %v", name, got)
	}
}

func TestARequestThatIsRefusedLeavesNoBarrier(t *testing.T) {
	h := contest{newHarness(time.Minute), t}
	h.write("b/log")
	h.transact(h.do(&Command_Change{&Change{Verb: Verb_VERB_LINK, Target: &Target{Name: "b/log"}, Key: h.key(""), Destination: "other/guest"}}).Transaction, nil)
	h.contend(&Change{Verb: Verb_VERB_LINK, Confined: true, Destination: "other/b"}, "other/guest", 1, Outcome_OUTCOME_OTHER_BUCKET)
	h.wantWrite("b/log", Outcome_OUTCOME_DONE)

	h.contend(&Change{Verb: Verb_VERB_PUT}, "b/log", 2, Outcome_OUTCOME_SUPERSEDED)
	h.wantWrite("b/log", Outcome_OUTCOME_ABORTED)
	h.contend(&Change{Verb: Verb_VERB_PUT, Conditions: &Conditions{NoneMatch: []string{"*"}}}, "b/log", 2, Outcome_OUTCOME_CONDITION_FAILED)
	h.wantWrite("b/log", Outcome_OUTCOME_DONE)
}

func TestABarrierHoldsOffNoNameWithTheSameHash(t *testing.T) {
	const twin = "other/0000000607op[t9[!N" // By XXH64.
	h := contest{newHarness(time.Minute), t}
	h.write(twin)
	h.contend(&Change{Verb: Verb_VERB_PUT}, twin, 1, Outcome_OUTCOME_SUPERSEDED)
	h.wantWrite("default/log", Outcome_OUTCOME_DONE)
}

func TestOneBucketsBarriersLeaveRoomForAnothers(t *testing.T) {
	h := contest{newHarness(time.Minute), t}
	h.write("b/log")
	h.write("other/log")
	for i := range 2 * mostBarriers {
		if h.contend(&Change{Verb: Verb_VERB_PUT}, "other/log", int64(i), Outcome_OUTCOME_SUPERSEDED); i == mostBarriers {
			h.contend(&Change{Verb: Verb_VERB_PUT}, "b/log", -1, Outcome_OUTCOME_SUPERSEDED)
		}
	}
	h.wantWrite("b/log", Outcome_OUTCOME_ABORTED)
}

func (h contest) steady(name string, request uint64) *Timing {
	timing := &Timing{Process: request, Barrier: int64(time.Hour)}
	h.do(&Command_SteadyName{&SteadyName{Name: name, Timing: timing}})
	h.restart()
	h.now = h.now.Add(time.Millisecond)
	return timing
}

func TestASteadiedNameHoldsOffOnlyNewerRequestsThatWouldTakeIt(t *testing.T) {
	h := contest{newHarness(time.Minute), t}
	want := func(verb Verb, name string, began time.Time, outcome Outcome) {
		t.Helper()
		c := &Change{Verb: verb, Target: &Target{Name: name}, Key: h.key(""), Destination: "b/new", BeganAt: began.UnixNano()}
		if got := h.do(&Command_Change{c}).Outcome; got != outcome {
			t.Fatalf("a %v of %s got %v", verb, name, got)
		}
	}
	h.write("b/log")
	h.transact(h.do(&Command_Change{&Change{Verb: Verb_VERB_LINK, Target: &Target{Name: "b/log"}, Key: h.key(""), Destination: "other/guest"}}).Transaction, nil)
	before := h.now
	timing := h.steady("other/guest", 1)
	want(Verb_VERB_DELETE, "other/guest", h.now, Outcome_OUTCOME_ABORTED)
	want(Verb_VERB_RENAME, "other/guest", h.now, Outcome_OUTCOME_ABORTED)
	if got := h.do(&Command_Lock{&Lock{Transaction: 1, Name: "other/guest", BeganAt: h.now.UnixNano()}}).Outcome; got != Outcome_OUTCOME_ABORTED {
		t.Fatalf("a rename onto the name got %v", got)
	}
	want(Verb_VERB_RENAME, "other/guest", before, Outcome_OUTCOME_DONE)
	want(Verb_VERB_RENAME, "b/log", h.now, Outcome_OUTCOME_DONE)
	for _, verb := range []Verb{Verb_VERB_APPEND, Verb_VERB_PUT, Verb_VERB_LINK} {
		want(verb, "other/guest", h.now, Outcome_OUTCOME_DONE)
	}
	h.do(&Command_EndBarrier{timing})
	want(Verb_VERB_RENAME, "other/guest", h.now, Outcome_OUTCOME_DONE)

	h.steady("other/guest", 2)
	h.now = h.now.Add(LongestBarrier)
	want(Verb_VERB_DELETE, "other/guest", h.now, Outcome_OUTCOME_DONE)
}

func TestTheManyWritersOfOneNameLeaveRoomForOtherBarriers(t *testing.T) {
	h := contest{newHarness(time.Minute), t}
	h.write("b/log")
	for i := range uint64(mostBarriers) {
		h.steady("b/name", 2+i)
	}
	h.contend(&Change{Verb: Verb_VERB_PUT}, "b/log", 1, Outcome_OUTCOME_SUPERSEDED)
	h.wantWrite("b/log", Outcome_OUTCOME_ABORTED)
}
