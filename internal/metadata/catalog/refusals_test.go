package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// The model knows which of two names are taken, and the answer that each request has had.
func TestAFailedConditionBindsEveryAttempt(t *testing.T) {
	type request struct {
		verb        Verb
		name        string
		key         int
		wantsExists bool
	}
	other := map[string]string{"b/x": "b/y", "b/y": "b/x"}
	for seed := range uint64(40) {
		t := &dice{t, rand.New(rand.NewPCG(seed, 0))}
		h, taken, used, refused := newHarness(time.Minute), map[string]bool{}, map[string]bool{}, map[request]bool{}
		for step := range 150 {
			r := request{anyOf(t, []Verb{Verb_VERB_APPEND, Verb_VERB_PUT, Verb_VERB_DELETE, Verb_VERB_RENAME}), anyOf(t, []string{"b/x", "b/y"}), t.IntN(4 + step/8), t.IntN(2) == 0}
			key := fmt.Sprint(r.verb, r.key) // Both names share it, as they do when a request follows its file.
			c := &Change{Verb: r.verb, Target: &Target{Name: r.name}, Key: h.key(key), Terms: 1, Conditions: &Conditions{NoneMatch: []string{"*"}}}
			if r.wantsExists {
				c.Terms, c.Conditions = 2, &Conditions{Match: []string{"*"}}
			}
			if r.verb == Verb_VERB_RENAME {
				c.Destination = other[r.name]
			}
			want, creates := Outcome_OUTCOME_DONE, r.verb == Verb_VERB_APPEND || r.verb == Verb_VERB_PUT
			switch {
			case used[key]:
			case refused[r]:
				want = Outcome_OUTCOME_CONDITION_FAILED
			case !taken[r.name] && !creates:
				want = Outcome_OUTCOME_NOT_FOUND
			case taken[r.name] != r.wantsExists:
				want, refused[r] = Outcome_OUTCOME_CONDITION_FAILED, true
			default:
				used[key], taken[r.name], taken[c.Destination] = true, creates, true
			}
			if got := h.change(c).Outcome; got != want {
				t.Fatalf("seed %d, step %d: %+v got %v, want %v", seed, step, r, got, want)
			}
			if h.now = h.now.Add(IdempotencyWindow / 150); t.IntN(10) == 0 {
				h.restart()
			}
		}
	}
}

func TestAFailedConditionIsForgottenWithTheReceipts(t *testing.T) {
	h := newHarness(time.Minute)
	ifExists := &Change{Target: &Target{Name: "f"}, Key: h.key("a"), Terms: 1, Conditions: &Conditions{Match: []string{"*"}}}
	h.change(ifExists)
	h.change(&Change{Target: &Target{Name: "f"}})
	if h.now = h.now.Add(receiptsKeptAtMost); h.change(ifExists).Outcome != Outcome_OUTCOME_DONE {
		t.Fatal("it still binds")
	}
}

// The second append counts on the first, which must wait for an edit. Its refusal would be for good.
func TestNothingBindsAnAppendBehindOneThatMustComeAgain(t *testing.T) {
	l := newLongLog(time.Hour)
	cut := l.commit(l.write(Verb_VERB_TRUNCATE, 2*MaxPage+2, 0))
	first, second := l.write(Verb_VERB_APPEND, 0, 1), l.write(Verb_VERB_APPEND, 0, 1)
	second.Terms, second.Conditions = 1, &Conditions{Size: new(cut.Info.Size + totalLength(first.Chunks))}
	for attempt, want := range []Outcome{Outcome_OUTCOME_EDIT_PENDING, Outcome_OUTCOME_DONE} {
		first.Attempt, second.Attempt = uint64(attempt+1), uint64(attempt+1)+1<<32
		for range 2 {
			if results := l.apply(&Command{Kind: &Command_Change{first}}, &Command{Kind: &Command_Change{second}}); results[0].Outcome != want || results[1].Outcome != want {
				t.Fatalf("attempt %d got %v, want %v", attempt+1, results, want)
			}
			l.finishEdit(cut)
		}
	}
}

// Two attempts at one rename are under way, and find its destination in different states.
func TestARefusedDecisionBindsARenameThatHasBegun(t *testing.T) {
	h := newHarness(time.Minute)
	h.change(&Change{Target: &Target{Name: "b/x"}})
	rename := &Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: "b/x"}, Destination: "b/y", Key: h.key("a"), Terms: 1}}
	first, second := h.do(rename).Transaction, h.do(rename).Transaction
	h.do(&Command_Decide{&Decide{Transaction: second.Id, Unmet: true, Found: &Info{Size: 7}}})
	for _, result := range []*Result{h.transact(first, nil), h.do(rename)} {
		if result.Outcome != Outcome_OUTCOME_CONDITION_FAILED || result.Info.GetSize() != 7 {
			t.Errorf("got %v", result)
		}
	}
}
