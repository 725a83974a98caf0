package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

func (h *harness) rebind(verb Verb, from, to string) {
	h.transact(h.do(&Command_Change{&Change{Verb: verb, Target: &Target{Name: from}, Destination: to, Key: h.key("")}}).Transaction, nil)
}

func (h *harness) wantLife(t *testing.T, name string, life time.Duration) {
	t.Helper()
	if e, _ := h.file(name); e == nil || e.ExpiresAt() != h.now.Add(life).UnixNano() {
		t.Errorf("%s should live for %v, and is %v", name, life, e)
	}
}

func TestAFileExpiresNoSoonerThanTheRuleOfAnyOfItsNamesSays(t *testing.T) {
	put := func(h *harness) {
		h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "b/f"}, FollowsRules: true})
	}
	for story, c := range map[string]struct {
		bucket string
		then   func(*harness)
		life   time.Duration
	}{
		"a put under the other name": {"b", put, 5 * time.Hour},
		"a put beside a guest":       {"c", put, time.Hour},
		"a put from an older log": {"b", func(h *harness) {
			h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "b/f"}})
		}, time.Hour},
		"a put with its own expiry": {"b", func(h *harness) {
			h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "b/f"}, FollowsRules: true, OwnExpiry: true, Expiry: &entry.Expiry{Ttl: int64(time.Hour)}})
		}, time.Hour},
		"a move to the guest's bucket": {"c", func(h *harness) { h.rebind(Verb_VERB_RENAME, "b/f", "c/f") }, 5 * time.Hour},
	} {
		t.Run(story, func(t *testing.T) {
			h := newHarness(time.Minute)
			h.setTTL(time.Hour)
			rules := h.view().rules.current()
			longer := &entry.Rule{Bucket: c.bucket, Prefix: "kept", Expiry: &entry.Expiry{Ttl: int64(5 * time.Hour)}}
			h.do(adoption(rules, &entry.RuleChange{Bucket: c.bucket, Rules: append(rules.In(c.bucket), longer)}))
			put(h)
			h.rebind(Verb_VERB_LINK, "b/f", c.bucket+"/kept")
			c.then(h)
			h.wantLife(t, c.bucket+"/kept", c.life)
			checkInvariants(t, h.view(), nil)
		})
	}
}

func TestAnOlderFileFollowsTheRuleOfANameThatItHasLost(t *testing.T) {
	for story, lose := range map[string]func(*harness){
		"deleted": func(h *harness) {
			h.change(&Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: "b/0"}, FollowsRules: true})
		},
		"replaced": func(h *harness) { h.rebind(Verb_VERB_RENAME, "b/1", "b/0") },
	} {
		t.Run(story, func(t *testing.T) {
			h := newHarness(time.Minute)
			h.setTTL(time.Hour)
			h.makeEmptyFiles(2)
			link := h.do(&Command_Change{&Change{Verb: Verb_VERB_LINK, Target: &Target{Name: "b/0"}, Destination: "c/0", Key: h.key("")}}).Transaction
			h.do(&Command_Lock{&Lock{Transaction: link.Id, Name: "c/0"}})
			h.do(&Command_Decide{&Decide{Transaction: link.Id}}) // As an older release sent it.
			h.do(&Command_Unlock{&Unlock{Transaction: link.Id, Name: "c/0", File: link.Source.File}})
			lose(h)
			h.setTTL(2 * time.Hour)
			h.wantLife(t, "c/0", 2*time.Hour)
		})
	}
}

func TestARecoveryLooksAtTheNamesOfAFileThatARuleHasJustKept(t *testing.T) {
	h := newHarness(time.Minute)
	h.setTTL(time.Hour)
	h.makeEmptyFiles(20)
	h.setTTL(3 * time.Hour)
	remoteLinks := func() int {
		v := h.view()
		v.Shards = 2
		return len(v.remoteLinks(&Page{}).RemoteLinks)
	}
	before := remoteLinks()
	h.now = h.now.Add(2 * time.Hour)
	h.apply()
	if after := remoteLinks(); before == 0 || after != before {
		t.Errorf("%d of %d names are still looked at", after, before)
	}
}

// BenchmarkLoadUnderManyChanges loads a file that has yet to follow as many changes as a shard lets pile up.
func BenchmarkLoadUnderManyChanges(b *testing.B) {
	for _, names := range []int{1, entry.MaxLinks} {
		b.Run(fmt.Sprint(names, " names"), func(b *testing.B) {
			h := newHarness(time.Minute)
			h.setTTL(time.Hour)
			h.makeEmptyFiles(1)
			for i := range names - 1 {
				h.rebind(Verb_VERB_LINK, "b/0", fmt.Sprint("b/", strings.Repeat("x", 1000), i))
			}
			for i := range manyLifetimeChanges {
				h.setTTL(time.Duration(2+i) * time.Hour)
			}
			for b.Loop() {
				h.file("b/0")
			}
		})
	}
}
