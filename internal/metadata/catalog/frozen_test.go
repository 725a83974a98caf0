package catalog

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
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

// Anyone may finish a transaction, and copies of its commands may come late.
func TestARelabelShowsAtOnceAndTakesEffectOnce(t *testing.T) {
	h, upload := newHarness(time.Minute), entry.UploadName("b/a", "00000000000000000000000000000000")
	for _, name := range []string{"b/a", upload} {
		h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: name}})
	}
	h.change(&Change{Verb: Verb_VERB_LINK, Target: &Target{Name: "b/a"}, Destination: "b/c"})
	look := func() *Answer { return h.ask(&Query_FileQuery{&FileQuery{Target: &Target{Name: "b/c"}}}) }
	id := h.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: upload}, Destination: "b/a", Key: h.key("")}}).Transaction.Id
	pointer := h.do(&Command_Lock{&Lock{Transaction: id, Name: "b/a"}}).Pointer
	frozen := h.do(&Command_Freeze{&Freeze{Transaction: id, Pointer: pointer}})
	assembly := &Assembly{Attributes: &entry.Attributes{Tag: "new"}, Verbatim: true, Inherited: frozen.Lifespan, Kept: frozen.Info}
	answered := h.do(&Command_Decide{&Decide{Transaction: id, Replaced: pointer, MayReplace: true, Assembly: assembly}}).Info
	if got := look().Outcome(); got != Outcome_OUTCOME_BLOCKED {
		t.Errorf("a look through the other name ended with %v", got)
	}

	thaw := &Thaw{Transaction: id, Pointer: pointer, Committed: true, Relabel: h.do(&Command_Resolve{&Resolve{Transaction: id}}).Transaction.Relabel}
	h.do(&Command_Thaw{thaw})
	if got := look().Result.Info; got.Tag != "new" || got.File != answered.File || got.Version != answered.Version {
		t.Errorf("the answer was %v, and the file is %v", answered, got)
	}
	written := h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "b/c"}}).Info
	h.do(&Command_Freeze{&Freeze{Transaction: id, Pointer: pointer}})
	h.do(&Command_Thaw{thaw})
	if got := look().Result.Info; got.ETag() != written.ETag() || got.Version != written.Version {
		t.Errorf("late commands made %v of %v", got, written)
	}
}

// A completion supersedes the requests that were given up before it, whether or not it makes a new file.
func TestALateRequestDoesNotUndoARelabel(t *testing.T) {
	for _, verb := range []Verb{Verb_VERB_SET_TIER, Verb_VERB_SET_ATTRIBUTES, Verb_VERB_PUT, Verb_VERB_DELETE} {
		h, upload := newHarness(time.Minute), entry.UploadName("b/a", "00000000000000000000000000000000")
		for _, name := range []string{"b/a", upload} {
			h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: name}})
		}
		h.change(&Change{Verb: Verb_VERB_LINK, Target: &Target{Name: "b/a"}, Destination: "b/c"})
		givenUpAt := h.now.UnixNano()
		h.now = h.now.Add(time.Second)

		id := h.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: upload}, Destination: "b/a", Key: h.key("")}}).Transaction.Id
		pointer := h.do(&Command_Lock{&Lock{Transaction: id, Name: "b/a"}}).Pointer
		frozen := h.do(&Command_Freeze{&Freeze{Transaction: id, Pointer: pointer}})
		assembly := &Assembly{Verbatim: true, Inherited: frozen.Lifespan, Kept: frozen.Info}
		h.do(&Command_Decide{&Decide{Transaction: id, Replaced: pointer, MayReplace: true, Assembly: assembly, BeganAt: h.now.UnixNano()}})
		relabel := h.do(&Command_Resolve{&Resolve{Transaction: id}}).Transaction.Relabel
		h.do(&Command_Thaw{&Thaw{Transaction: id, Pointer: pointer, Committed: true, Relabel: relabel}})
		h.do(&Command_Unlock{&Unlock{Transaction: id, Name: "b/a"}})

		late := &Change{Verb: verb, Target: &Target{Name: "b/a"}, BeganAt: givenUpAt, AwaitedAt: givenUpAt}
		if got := h.change(late).Outcome; got != Outcome_OUTCOME_SUPERSEDED {
			t.Errorf("a late %v ended with %v", verb, got)
		}
	}
}
