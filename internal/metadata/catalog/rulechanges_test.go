package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
)

// adoption brings the rules that follow from a change.
func adoption(before *entry.RuleSet, change *entry.RuleChange) *Command_AdoptRules {
	next := before.With(change.Bucket, change.Rules)
	change.Revision, next.Followed, next.Unannounced = next.Revision, true, []*entry.RuleChange{change}
	return &Command_AdoptRules{next}
}

// setTTL gives the bucket b one rule.
func (h *harness) setTTL(ttl time.Duration) *Result {
	return h.do(adoption(h.view().rules.current(), &entry.RuleChange{Bucket: "b", Rules: []*entry.Rule{{Bucket: "b", Expiry: &entry.Expiry{Ttl: int64(ttl)}}}}))
}

func (h *harness) makeEmptyFiles(count int) {
	for first := 0; first < count; first += 1000 {
		var commands []*Command
		for i := first; i < min(first+1000, count); i++ {
			commands = append(commands, &Command{Kind: &Command_Change{&Change{Target: &Target{Name: fmt.Sprint("b/", i)}, Key: h.key("")}}})
		}
		h.apply(commands...)
	}
}

func (h *harness) sweepAll() (sweeps int) {
	for sweeps = 1; h.do(SweepCommand().Kind).SweepAgain; {
		sweeps++
	}
	return sweeps
}

func drawRuleChange(t *rapid.T) *entry.RuleChange {
	change := &entry.RuleChange{Bucket: "b"}
	for _, prefix := range []string{"", "x", "xy", "y"} {
		ttl := int64(rapid.IntRange(1, 4).Draw(t, "hours")) * int64(time.Hour)
		expiry := rapid.SampledFrom([]*entry.Expiry{nil, nil, entry.Permanent(), {Ttl: ttl}, {Ttl: ttl, Anchor: entry.Anchor_ANCHOR_MODIFIED}}).Draw(t, "expiry")
		change.Rules = append(change.Rules, &entry.Rule{Bucket: "b", Prefix: prefix, Expiry: expiry})
		if expiry.GetTtl() != 0 && rapid.Bool().Draw(t, "existing") {
			change.Existing = append(change.Existing, prefix)
		}
	}
	return change
}

// ruledFile is the contract for a file with one name: it lives until each expiry that it was ever given has passed.
type ruledFile struct {
	own               bool
	created, modified int64
	given             []*entry.Expiry
}

func (f *ruledFile) expiresAt() (at int64) {
	for _, expiry := range f.given {
		at = max(at, expiry.Deadline(f.created, f.modified))
	}
	return at
}

// Whenever the walk comes, and whenever a replica writes its records back, the expiries are those of the contract.
func TestFilesFollowTheirRulesWheneverTheyAreLoaded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, files := newHarness(time.Minute).withLimits(drawLimits(t)), map[string]*ruledFile{}
		other := kv.NewMemory()
		replica, unflushed := NewShard(h.settings, other), other.NewBatch()
		do := func(kind isCommand_Kind) *Result {
			replica.Apply(unflushed, h.index+1, h.now, (&Batch{Commands: []*Command{{Kind: kind}}}).CloneVT())
			maps.DeleteFunc(files, func(_ string, f *ruledFile) bool { return f.expiresAt() <= h.now.UnixNano() })
			return h.do(kind)
		}
		names := []string{"b/a", "b/x", "b/xa", "b/xyz", "b/y", "c/x"}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				name, now := rapid.SampledFrom(names).Draw(t, "name"), h.now.UnixNano()
				c := &Change{Verb: Verb(rapid.Int32Range(0, int32(Verb_VERB_PUT)).Draw(t, "verb")), Target: &Target{Name: name}, Key: h.key("")}
				given := h.view().rules.current().DefaultExpiry(name)
				if c.OwnExpiry = rapid.IntRange(0, 3).Draw(t, "own") == 3; c.OwnExpiry {
					c.Expiry = &entry.Expiry{Ttl: int64(2 * time.Hour)}
					given = c.Expiry
				}
				if do(&Command_Change{c}); files[name] == nil || c.Verb == Verb_VERB_PUT {
					files[name] = &ruledFile{own: c.OwnExpiry, created: now, given: []*entry.Expiry{given}}
				}
				files[name].modified = now
			},
			"rules": func(t *rapid.T) {
				before, change := h.view().rules.current(), drawRuleChange(t)
				adopt := adoption(before, change)
				do(adopt)
				for name, f := range files {
					if f.follow(name, change, adopt.AdoptRules); f.expiresAt() <= h.now.UnixNano() {
						delete(files, name)
					}
				}
			},
			"wait":  func(*rapid.T) { h.now = h.now.Add(40 * time.Minute) },
			"sweep": func(*rapid.T) { do(&Command_Sweep{&Sweep{BudgetsFollowing: rapid.Bool().Draw(t, "budgets")}}) },
			"": func(t *rapid.T) {
				for _, name := range names {
					if e, _ := h.file(name); (e != nil) != (files[name] != nil) || e != nil && e.ExpiresAt() != files[name].expiresAt() {
						t.Fatalf("%s is %v, want %v", name, e, files[name])
					}
				}
			},
		})
		for again := true; again; {
			again = do(&Command_Sweep{&Sweep{}}).SweepAgain
		}
		checkInvariants(t, h.view(), nil)
		if left := h.view().queued(lifetimeChangeSpace, 1); len(left) > 0 {
			t.Fatalf("the walk left %q", left)
		}
		if replica.Flush(unflushed); !maps.Equal(recordsOf(h.store), recordsOf(unflushed)) {
			t.Fatal("the replicas differ")
		}
	})
}

func (f *ruledFile) follow(name string, change *entry.RuleChange, rules *entry.RuleSet) {
	if f.own {
		return
	}
	deciding := "no prefix"
	for _, rule := range change.Rules { // They are sorted.
		if rule.Expiry != nil && strings.HasPrefix(name, "b/"+rule.Prefix) {
			deciding = rule.Prefix
		}
	}
	if slices.Contains(change.Existing, deciding) {
		f.given = nil
	}
	f.given = append(f.given, rules.DefaultExpiry(name))
}

func recordsOf(r kv.Reader) map[string]string {
	records := map[string]string{}
	r.Scan(nil, FirstReceiptKey(), func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	})
	return records
}

func TestAChangeOfRulesInTheMiddleOfAWalkReachesEveryFile(t *testing.T) {
	const files = 5 * sweepLimit
	h := newHarness(time.Minute)
	h.setTTL(time.Hour)
	h.makeEmptyFiles(files)
	h.setTTL(2 * time.Hour)
	h.do(&Command_Sweep{&Sweep{}})
	h.setTTL(3 * time.Hour)
	if sweeps := h.sweepAll(); sweeps < files/sweepLimit {
		t.Errorf("%d sweeps changed %d files", sweeps, files)
	}
	checkInvariants(t, h.view(), nil)
	for i := range files {
		if e, _ := h.file(fmt.Sprint("b/", i)); e.ExpiresAt() != h.now.Add(3*time.Hour).UnixNano() {
			t.Fatalf("the walk missed %v", e)
		}
	}
}

func TestNoChunkIsShownAsShortLivedBeforeTheWalk(t *testing.T) {
	h := newHarness(time.Minute)
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	h.setTTL(time.Hour)
	h.change(&Change{Target: &Target{Name: "b/f"}, Writer: 1, Chunks: []*NewChunk{h.chunk(h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab, 5)}})
	h.setTTL(3 * time.Hour)
	h.now = h.now.Add(2 * time.Hour)
	h.apply()
	a := h.ask(&Query_FileQuery{&FileQuery{Target: &Target{Name: "b/f"}, Reader: 1, Limit: 1, To: 5, Detail: true}})
	if a.Holds[0].Until < a.Result.Info.ExpiresAt {
		t.Errorf("the layout shows %v for %v", a.Holds[0], a.Result.Info)
	}
	if uses := h.ask(&Query_Audit{&Audit{}}).Uses; len(uses) != 1 || uses[0].ShortLived != 0 {
		t.Errorf("the audit finds %v", uses)
	}
}

func TestACopyOntoItselfMissesNoChangeOfRules(t *testing.T) {
	h, upload := newHarness(time.Minute), entry.UploadName("b/f", fmt.Sprintf("%032d", 1))
	h.setTTL(time.Hour)
	h.change(&Change{Target: &Target{Name: "b/f"}})
	h.change(&Change{Target: &Target{Name: upload}})
	complete := func(meanwhile func()) Outcome {
		rename := h.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: upload}, Destination: "b/f", Key: h.key("")}}).Transaction
		frozen := h.do(&Command_Freeze{&Freeze{Transaction: rename.Id, Pointer: h.view().names.get("b/f").Pointer}})
		meanwhile()
		return h.transact(rename, &Assembly{Inherited: frozen.Lifespan}).Outcome
	}
	if got := complete(func() { h.setTTL(2 * time.Hour) }); got != Outcome_OUTCOME_ABORTED {
		t.Fatalf("a completion across a change of rules ends with %v", got)
	}
	if got := complete(func() {}); got != Outcome_OUTCOME_DONE {
		t.Fatalf("the next ends with %v", got)
	}
	h.setTTL(3 * time.Hour)
	if e, _ := h.file("b/f"); e.ExpiresAt() != h.now.Add(3*time.Hour).UnixNano() {
		t.Errorf("the copy does not follow the rule: %v", e)
	}
}

func TestAnUploadFollowsItsRule(t *testing.T) {
	h, upload := newHarness(time.Minute), entry.UploadName("b/f", fmt.Sprintf("%032d", 1))
	h.do(adoption(nil, &entry.RuleChange{Bucket: "b", Rules: []*entry.Rule{{Bucket: "b", Prefix: "f", AbortAfter: int64(time.Hour)}}}))
	h.change(&Change{Target: &Target{Name: upload}})
	h.setTTL(time.Minute)
	if e, _ := h.file(upload); e.ExpiresAt() != h.now.Add(7*24*time.Hour).UnixNano() {
		t.Errorf("without its rule, the upload is %v", e)
	}
}

// BenchmarkLongerRule lengthens the rule of 100,000 files, and walks through them.
func BenchmarkLongerRule(b *testing.B) {
	const files = 100_000
	h, ttl := newHarness(time.Minute), time.Hour
	h.setTTL(ttl)
	h.makeEmptyFiles(files)
	var adopting time.Duration
	sweeps := 0
	for b.Loop() {
		ttl += time.Hour
		h.longestCommit = 0
		h.setTTL(ttl)
		adopting += h.longestCommit
		sweeps += h.sweepAll()
	}
	b.ReportMetric(float64(adopting.Microseconds())/float64(b.N), "µs/change")
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(sweeps), "µs/sweep")
}
