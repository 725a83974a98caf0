package catalog

import (
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

func TestAFileThatVersion9HasRenamedFollowsItsFirstRule(t *testing.T) {
	h := newHarness(time.Minute)
	setRules := func(ttl time.Duration) {
		h.do(adoption(h.view().rules.current(), &entry.RuleChange{Bucket: "b", Rules: []*entry.Rule{
			{Bucket: "b", Prefix: "0", Expiry: &entry.Expiry{Ttl: int64(ttl)}},
			{Bucket: "b", Prefix: "done", Expiry: &entry.Expiry{Ttl: int64(time.Minute), Anchor: entry.Anchor_ANCHOR_MODIFIED}},
		}}))
	}
	setRules(time.Hour)
	h.makeEmptyFiles(1)
	h.rebind(Verb_VERB_RENAME, "b/0", "b/done")
	h.do(&Command_AdoptVersion{protocol.Safeguards})
	setRules(2 * time.Hour)
	h.wantLife(t, "b/done", 2*time.Hour)
}

func lastingRule(bucket, prefix string, ttl time.Duration) *entry.Rule {
	return &entry.Rule{Bucket: bucket, Prefix: prefix, Expiry: &entry.Expiry{Ttl: int64(ttl)}}
}

func (h *harness) setRulesOf(bucket string, rules ...*entry.Rule) {
	h.do(adoption(h.view().rules.current(), &entry.RuleChange{Bucket: bucket, Rules: rules}))
}

func TestAFileThatHasLostARuleFollowsAllThatMayBeIt(t *testing.T) {
	const upgrade, permanent = 0, -1
	for story, c := range map[string]struct {
		// Each step gives the first rule so many hours, or finishes the upgrade.
		steps []time.Duration
		hours time.Duration
	}{
		"no change":               {[]time.Duration{upgrade}, 2},
		"lengthened twice":        {[]time.Duration{upgrade, 3, 4}, 4},
		"shortened":               {[]time.Duration{upgrade, 1}, 2},
		"lengthened at version 9": {[]time.Duration{3, upgrade}, permanent},
		"shorter, then longer":    {[]time.Duration{upgrade, 1, 4}, 4},
	} {
		for _, bucket := range []string{"b", "c"} {
			t.Run(story+" in "+bucket, func(t *testing.T) {
				h := newHarness(time.Minute)
				done := func(bucket string) *entry.Rule {
					return &entry.Rule{Bucket: bucket, Prefix: "done", Expiry: &entry.Expiry{Ttl: int64(time.Minute), Anchor: entry.Anchor_ANCHOR_MODIFIED}}
				}
				h.setRulesOf("b", lastingRule("b", "0", 2*time.Hour), done("b"))
				h.setRulesOf("c", done("c"))
				h.setRulesOf("d", lastingRule("d", "", 9*time.Hour))
				h.makeEmptyFiles(1)
				h.rebind(Verb_VERB_RENAME, "b/0", bucket+"/done")
				for _, step := range c.steps {
					if step == upgrade {
						h.do(&Command_AdoptVersion{protocol.Safeguards})
					} else {
						h.setRulesOf("b", lastingRule("b", "0", step*time.Hour), done("b"))
					}
				}
				h.setRulesOf("d")
				for range 2 {
					if e, _ := h.file(bucket + "/done"); c.hours != permanent || e.Expiry != nil {
						h.wantLife(t, bucket+"/done", c.hours*time.Hour)
					}
					h.sweepAll()
				}
			})
		}
	}
}

func TestALinkedFileThatVersion9HasMovedComesUnderItsNewBucket(t *testing.T) {
	h := newHarness(time.Minute)
	h.setRulesOf("b", lastingRule("b", "", 2*time.Hour), lastingRule("b", "2", time.Hour))
	h.setRulesOf("c", lastingRule("c", "", 3*time.Hour))
	h.makeEmptyFiles(3)
	for _, name := range []string{"0", "2"} {
		h.rebind(Verb_VERB_LINK, "b/"+name, "b/"+name+".latest")
		h.rebind(Verb_VERB_RENAME, "b/"+name, "c/"+name)
	}
	h.rebind(Verb_VERB_LINK, "b/1", "c/guest")
	h.now = h.now.Add(time.Hour)
	h.do(&Command_AdoptVersion{protocol.Safeguards})
	h.rebind(Verb_VERB_RENAME, "c/guest", "c/1")
	for range 2 {
		h.wantLife(t, "c/0", 2*time.Hour)
		h.wantLife(t, "c/1", time.Hour)
		if e, _ := h.file("c/2"); e != nil {
			t.Errorf("%v is back", e)
		}
		h.sweepAll()
	}
	h.setRulesOf("c", lastingRule("c", "", 9*time.Hour))
	h.wantLife(t, "c/0", 8*time.Hour)
	h.wantLife(t, "c/1", time.Hour)
}

func TestMendingGivesNoGuestThePowerToEndAPermanentFile(t *testing.T) {
	h := newHarness(time.Minute)
	h.setRulesOf("b", lastingRule("b", "other", time.Hour))
	h.makeEmptyFiles(1)
	h.rebind(Verb_VERB_LINK, "b/0", "c/part")
	h.rebind(Verb_VERB_RENAME, "c/part", "c/0")
	e, _ := h.file("c/0")
	e.Links = slices.DeleteFunc(e.Links, (*entry.Link).HasSay)
	if e.Mend(h.view().rules.current()); e.Links[0].HasSay() {
		t.Errorf("the rules of its bucket now decide for %v", e)
	}
}

func slidingRule(ttl time.Duration) *entry.Rule {
	return &entry.Rule{Bucket: "b", Expiry: &entry.Expiry{Ttl: int64(ttl), Anchor: entry.Anchor_ANCHOR_MODIFIED}}
}

func TestAnImportKeepsAnExpiryWhoseRuleHasChangedItsAnchor(t *testing.T) {
	h := newHarness(time.Minute)
	h.setRulesOf("b", slidingRule(time.Hour))
	want := &entry.Expiry{Ttl: int64(time.Hour), Anchor: entry.Anchor_ANCHOR_MODIFIED, LeastLife: int64(2 * time.Hour)}
	e := &entry.Entry{Expiry: want.CloneVT(), Links: []*entry.Link{{Name: "b/draft"}}}
	e.Restore(&entry.Past{CreatedAt: 1, ModifiedAt: 1, Ruled: true, RuledAs: "b/0"}, "b/draft", h.view().rules.current(), 2, protocol.Safeguards)
	if !e.Expiry.EqualVT(want) {
		t.Errorf("its expiry is %v", e.Expiry)
	}
}

// Its record equals that of a file which was renamed between two rules, and whose first rule was then removed.
func TestMendingKeepsALogThatWasRotatedBeforeItsRuleChangedItsAnchor(t *testing.T) {
	h := newHarness(time.Minute)
	h.setRulesOf("b", lastingRule("b", "", 2*time.Hour))
	h.makeEmptyFiles(1)
	h.rebind(Verb_VERB_RENAME, "b/0", "b/0.1")
	h.setRulesOf("b", slidingRule(time.Hour))
	h.do(&Command_AdoptVersion{protocol.Safeguards})
	h.wantPermanent(t, "b/0.1")
}

func (h *harness) wantPermanent(t *testing.T, name string) {
	t.Helper()
	if e, _ := h.file(name); e == nil || e.Expiry != nil {
		t.Errorf("%s should be permanent, and is %v", name, e)
	}
}

func TestAnIngestAtVersion9HidesNoLostRule(t *testing.T) {
	const upgrade, removed, permanent = 0, -1, -1
	for story, c := range map[string]struct {
		firstSlides bool
		// Each step gives the first rule so many hours, removes it, or finishes the upgrade.
		steps []time.Duration
		hours time.Duration
	}{
		"no change":                        {false, []time.Duration{upgrade}, 2},
		"lengthened twice":                 {false, []time.Duration{upgrade, 3, 4}, 4},
		"removed":                          {false, []time.Duration{upgrade, removed}, permanent},
		"lengthened at version 9":          {false, []time.Duration{3, upgrade}, permanent},
		"sliding, no change":               {true, []time.Duration{upgrade}, 2},
		"sliding, lengthened":              {true, []time.Duration{upgrade, 3, 4}, 4},
		"sliding, lengthened at version 9": {true, []time.Duration{3, upgrade}, 3},
	} {
		t.Run(story, func(t *testing.T) {
			h := newHarness(time.Minute)
			first, second := lastingRule("b", "", 2*time.Hour), slidingRule(time.Minute)
			if c.firstSlides {
				first, second = second, first
			}
			first.Prefix, second.Prefix = "0", "done"
			h.setRulesOf("b", first.CloneVT(), second)
			h.makeEmptyFiles(1)
			h.rebind(Verb_VERB_RENAME, "b/0", "b/done")
			h.ingestInto("b/done")
			for _, step := range c.steps {
				switch first.Expiry.Ttl = int64(step * time.Hour); step {
				case upgrade:
					h.do(&Command_AdoptVersion{protocol.Safeguards})
					h.sweepAll()
				case removed:
					h.setRulesOf("b", second)
				default:
					h.setRulesOf("b", first.CloneVT(), second)
				}
			}
			if e, _ := h.file("b/done"); c.hours != permanent || e.Expiry != nil {
				h.wantLife(t, "b/done", c.hours*time.Hour)
			}
		})
	}
}

func (h *harness) ingestInto(name string) {
	h.change(&Change{Verb: Verb_VERB_APPEND, Target: &Target{Name: name}, FollowsRules: true, Ingested: true})
}

func TestMendingLeavesAnIngestedLogThatWasOnlyRotated(t *testing.T) {
	for _, own := range []*entry.Rule{lastingRule("b", "", time.Hour), slidingRule(time.Hour)} {
		h := newHarness(time.Minute)
		own.Prefix = "0"
		h.setRulesOf("b", own, slidingRule(5*time.Hour), lastingRule("b", "other", time.Hour))
		h.ingestInto("b/0")
		h.rebind(Verb_VERB_RENAME, "b/0", "b/0.1")
		h.do(&Command_AdoptVersion{protocol.Safeguards})
		h.setRulesOf("b", own)
		h.wantLife(t, "b/0.1", time.Hour)
	}
}

func TestMendingLeavesAnIngestedLogThatWasOnlyLinked(t *testing.T) {
	h := newHarness(time.Minute)
	h.setRulesOf("b", lastingRule("b", "0", time.Hour), slidingRule(5*time.Hour))
	h.ingestInto("b/0")
	h.rebind(Verb_VERB_LINK, "b/0", "b/0.1")
	h.change(&Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: "b/0.1"}})
	h.do(&Command_AdoptVersion{protocol.Safeguards})
	h.wantLife(t, "b/0", time.Hour)
}

func TestAnUnknownTrashGoesAlongWithItsFile(t *testing.T) {
	s := &script{harness: newHarness(time.Minute)}
	s.do(&Command_AdoptVersion{protocol.Trash})
	s.makeEmptyFiles(1)
	s.rebind(Verb_VERB_LINK, "b/0", "c/0")
	s.play("trash", "b", options{"for": "10h"})
	s.play("delete", "b/0", nil)
	s.do(&Command_AdoptVersion{protocol.Safeguards})
	s.rebind(Verb_VERB_RENAME, "c/0", "d/0")
	s.play("delete", "d/0", nil)
	if got := s.play("trashed", "d/", nil); got != "d/0:0" {
		t.Errorf("the trash has %s", got)
	}
}

func TestAMendedGuestKeepsAFileButDoesNotEndIt(t *testing.T) {
	for _, ttl := range []time.Duration{time.Hour, 0} {
		s := &script{harness: newHarness(time.Minute)}
		if ttl > 0 {
			s.setTTL(ttl)
		}
		s.makeEmptyFiles(1)
		s.rebind(Verb_VERB_LINK, "b/0", "c/part")
		s.rebind(Verb_VERB_RENAME, "c/part", "c/0")
		s.do(&Command_AdoptVersion{protocol.Safeguards})
		s.play("delete", "b/0", nil)
		s.rebind(Verb_VERB_RENAME, "c/0", "c/1")
		before, _ := s.file("c/1")
		short := []*entry.Rule{lastingRule("c", "", time.Second)}
		s.do(adoption(s.view().rules.current(), &entry.RuleChange{Bucket: "c", Rules: short, Existing: []string{""}}))
		if after, _ := s.file("c/1"); len(before.Links) != 1 || after.ExpiresAt() != before.ExpiresAt() {
			t.Errorf("%v has become %v", before, after)
		}
		if s.setRulesOf("c", lastingRule("c", "", 2*time.Hour)); ttl > 0 {
			s.wantLife(t, "c/1", 2*time.Hour)
		}
	}
}

func TestAFileThatVersion9HasLeftWithGuestsGoesToATrash(t *testing.T) {
	for story, lose := range map[string]func(*script){
		"deleted":      func(s *script) { s.play("delete", "c/0", nil) },
		"replaced":     func(s *script) { s.play("put", "c/0", nil) },
		"renamed over": func(s *script) { s.play("put", "c/new", nil); s.rebind(Verb_VERB_RENAME, "c/new", "c/0") },
	} {
		t.Run(story, func(t *testing.T) {
			s := &script{harness: newHarness(time.Minute)}
			s.do(&Command_AdoptVersion{protocol.Trash})
			s.makeEmptyFiles(1)
			s.rebind(Verb_VERB_LINK, "b/0", "c/0")
			s.play("trash", "b", options{"for": "10h"})
			s.play("delete", "b/0", nil)
			s.do(&Command_AdoptVersion{protocol.Safeguards})
			s.sweepAll()
			lose(s)
			s.play("delete", "c/0", nil) // What has taken its place was never in b.
			if got := s.play("trashed", "c/", nil); got != "c/0:0" {
				t.Errorf("the trash has %s", got)
			}
			s.view().scanEntries(0, func(e *entry.Entry) bool {
				if e.ExpiresAt() != s.now.Add(10*time.Hour).UnixNano() || e.Bucket() != "" {
					t.Errorf("it is kept as %v", e)
				}
				return true
			})
			checkTrash(t, s.view())
		})
	}
}

// Its record equals that of a file which was renamed into that bucket.
func TestARenamedGuestShieldsAFileFromItsOwnersExisting(t *testing.T) {
	h := newHarness(time.Minute)
	h.makeEmptyFiles(1)
	h.rebind(Verb_VERB_LINK, "b/0", "c/part")
	h.rebind(Verb_VERB_RENAME, "c/part", "c/0")
	h.do(&Command_AdoptVersion{protocol.Safeguards})
	h.do(adoption(h.view().rules.current(), &entry.RuleChange{Bucket: "b", Rules: []*entry.Rule{lastingRule("b", "", time.Hour)}, Existing: []string{""}}))
	h.wantPermanent(t, "b/0")
}
