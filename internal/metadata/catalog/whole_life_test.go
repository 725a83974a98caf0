package catalog

import (
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/roster"
)

// withRuledLog returns a shard with the ingested file b/f, which a rule gives an hour.
func withRuledLog() *harness {
	h := newHarness(time.Minute)
	h.do(&Command_AdoptVersion{protocol.Safeguards})
	h.setTTL(time.Hour)
	h.change(&Change{Verb: Verb_VERB_APPEND, Target: &Target{Name: "b/f"}, FollowsRules: true, Ingested: true})
	return h
}

func TestALinkedFileGetsTheLongerLifeOfTheBucketThatItIsRenamedInto(t *testing.T) {
	h := withRuledLog()
	longer := &entry.Rule{Bucket: "c", Expiry: &entry.Expiry{Ttl: int64(5 * time.Hour)}}
	h.do(adoption(h.view().rules.current(), &entry.RuleChange{Bucket: "c", Rules: []*entry.Rule{longer}}))
	h.rebind(Verb_VERB_LINK, "b/f", "b/latest")
	h.rebind(Verb_VERB_LINK, "b/f", "c/guest")
	h.rebind(Verb_VERB_RENAME, "c/guest", "c/still-a-guest")
	h.wantLife(t, "b/f", time.Hour)
	h.rebind(Verb_VERB_RENAME, "b/f", "c/f")
	h.wantLife(t, "c/f", 5*time.Hour)
}

func TestALogThatIsCopiedOntoItselfInPartsStillCountsFromItsLastWrite(t *testing.T) {
	h := withRuledLog()
	h.now = h.now.Add(30 * time.Minute)
	h.makeEmptyFiles(1)
	rename := h.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: "b/0"}, Destination: "b/f", Key: h.key("")}}).Transaction
	pointer := h.do(&Command_Lock{&Lock{Transaction: rename.Id, Name: "b/f"}}).Pointer
	frozen := h.do(&Command_Freeze{&Freeze{Transaction: rename.Id, Pointer: pointer, FollowsRules: true}})
	h.transact(rename, &Assembly{Inherited: frozen.Lifespan})
	h.setTTL(2 * time.Hour)
	h.wantLife(t, "b/f", 2*time.Hour)
}

func TestExistingSparesTheTrashCopyOfAFileThatHadOtherNames(t *testing.T) {
	s := &script{harness: withRuledLog()}
	s.play("trash", "b", options{"for": "10h"})
	s.rebind(Verb_VERB_LINK, "b/f", "b/tmp")
	s.play("put", "b/tmp", nil)
	s.play("rule", "b/tmp", options{"ttl": "1m", "existing": ""})
	s.wantLife(t, "~b/tmp", 10*time.Hour)
}

func TestALinkInAnotherBucketDoesNotGetRoundTheTrash(t *testing.T) {
	for _, last := range [][]string{{"delete", "c/f"}, {"put", "c/f"}, {"rename", "c/other"}} {
		s := &script{harness: withRuledLog()}
		s.rebind(Verb_VERB_LINK, "b/f", "c/f")
		s.play("put", "c/other", nil)
		s.play("trash", "b", options{"for": "10h"})
		s.play("delete", "b/f", nil)
		if got := s.play("rename", "c/f", options{"to": "d/f"}); got != "leaves_trash" {
			t.Errorf("a rename of the last link into a third bucket ends with %s", got)
		}
		if last[0] == "rename" {
			s.rebind(Verb_VERB_RENAME, last[1], "c/f")
		} else {
			s.play(last[0], last[1], nil)
		}
		s.play("put", "c/f", nil) // What this replaces was never in b.
		if got := s.play("trashed", "b/", nil); got != "b/f:0" {
			t.Errorf("after a %s the trash has %s", last[0], got)
		}
		checkTrash(t, s.view())
	}
}

func TestAFileThatExpiredBeforeAnUpgradeStaysGone(t *testing.T) {
	h := newHarness(time.Minute)
	h.setTTL(time.Hour)
	h.makeEmptyFiles(1)
	h.now = h.now.Add(time.Hour)
	h.do(&Command_AdoptVersion{protocol.Safeguards})
	h.setTTL(2 * time.Hour)
	if got := h.ask(&Query_FileQuery{&FileQuery{Target: &Target{Name: "b/0"}}}).Outcome(); got != Outcome_OUTCOME_NOT_FOUND {
		t.Errorf("a read ends with %v", got)
	}
}

func TestAMissedExistingSparesAFileWhoseNamesHaveChangedSince(t *testing.T) {
	s := &script{harness: withRuledLog()}
	s.play("trash", "b", options{"for": "10h"})
	s.makeEmptyFiles(3)
	s.rebind(Verb_VERB_LINK, "b/0", "b/tmp/unshielded")
	s.rebind(Verb_VERB_RENAME, "b/1", "b/tmp/covered")
	s.play("delete", "b/2", nil)
	s.now = s.now.Add(10 * time.Minute)
	rules := s.view().rules.current()
	short := &entry.Rule{Bucket: "b", Prefix: "tmp/", Expiry: &entry.Expiry{Ttl: int64(time.Minute)}}
	missed := adoption(rules, &entry.RuleChange{Bucket: "b", Rules: append(rules.In("b"), short), Existing: []string{"tmp/"}, StoredAt: s.now.UnixNano()})
	s.now = s.now.Add(10 * time.Minute)

	informed := &Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: "b/f", Rules: rules.Revision + 1}, Destination: "b/tmp/renamed"}
	if got := s.change(informed).Outcome; got != Outcome_OUTCOME_STALE_RULES {
		t.Fatalf("a rename by a gateway with newer rules ends with %v", got)
	}
	name := "b/f"
	for _, next := range strings.Fields("0 1 2 3 4 5 6 7 8 9 renamed") {
		s.rebind(Verb_VERB_RENAME, name, "b/tmp/"+next)
		name = "b/tmp/" + next
	}
	s.play("delete", "b/0", nil)
	s.takeFromTrash(Verb_VERB_RENAME, "b/2", "b/tmp/restored")
	s.rebind(Verb_VERB_RENAME, "b/tmp/covered", "b/tmp/moved")
	s.do(missed)
	for _, name := range []string{"renamed", "unshielded", "restored"} {
		s.wantLife(t, "b/tmp/"+name, 40*time.Minute)
	}
	if e, _ := s.file("b/tmp/moved"); e != nil {
		t.Errorf("%v has outlasted the order", e)
	}
}

func TestAMissedExistingEndsNoFileThatWasWrittenAfterwards(t *testing.T) {
	r := &contractRun{harness: withRuledLog(), root: &roster.Roster{ClusterVersion: protocol.Version}}
	r.makeEmptyFiles(2)
	r.root.RuleSet, r.now = r.view().rules.current(), r.now.Add(10*time.Minute)
	short := &entry.RuleSet{Rules: []*entry.Rule{{Bucket: "b", Expiry: &entry.Expiry{Ttl: int64(time.Minute)}}}}
	r.putBucket(&roster.PutBucket{Bucket: "b", Rules: short, Existing: []string{""}})
	appendAfter := func(pause time.Duration, target *Target) Outcome {
		r.now = r.now.Add(pause)
		return r.change(&Change{Verb: Verb_VERB_APPEND, Target: target}).Outcome
	}
	if got := appendAfter(0, &Target{Name: "b/0", Rules: r.root.RuleSet.Revision}); got != Outcome_OUTCOME_STALE_RULES {
		t.Errorf("an append by a gateway with newer rules ends with %v", got)
	}
	appendAfter(entry.Handover, &Target{Name: "b/0"})
	appendAfter(10*time.Minute-entry.Handover, &Target{Name: "b/1"})
	r.do(&Command_AdoptRules{r.root.RuleSet})
	r.wantLife(t, "b/1", 40*time.Minute)
	if e, _ := r.file("b/0"); e != nil {
		t.Errorf("an append that overlapped the order has kept %v", e)
	}
}
