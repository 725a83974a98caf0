package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
)

// retainedFile is the contract for one file. It leaves lifetimes out: a file may expire at any time at which it is not retained.
type retainedFile struct {
	size, modified, retention int64
}

// retentionRun holds a shard and its hot twins to that contract.
type retentionRun struct {
	*harness
	slabs []*Slab
	files map[string]*retainedFile
	// rules has the retention of each prefix.
	rules map[string]int64
}

var retentionNames = []string{"b/a", "b/x", "b/xy", "b/y", "c/x"}

func (r *retentionRun) ruleOf(name string) (longest int64) {
	for prefix, retention := range r.rules {
		if strings.HasPrefix(name, prefix) {
			longest = max(longest, retention)
		}
	}
	return longest
}

func (r *retentionRun) retains(f *retainedFile) bool {
	return f != nil && r.now.UnixNano() < f.modified+f.retention
}

// written follows a change of content.
func (r *retentionRun) written(name string, size int64) {
	f := r.files[name]
	if f == nil {
		f = &retainedFile{}
		r.files[name] = f
	}
	if !r.retains(f) {
		f.retention = 0
	}
	f.size, f.modified = size, r.now.UnixNano()
	r.cover()
}

func (r *retentionRun) cover() {
	for name, f := range r.files {
		f.retention = max(f.retention, r.ruleOf(name))
	}
}

// expect reports whether a request was carried out.
func (r *retentionRun) expect(t *rapid.T, result *Result, refused bool) bool {
	if (result.Outcome == Outcome_OUTCOME_RETAINED) != refused {
		t.Fatalf("the outcome is %v, although a refusal for the retention is %v", result.Outcome, refused)
	}
	return result.Outcome == Outcome_OUTCOME_DONE
}

func (r *retentionRun) newChange(t *rapid.T, verb Verb) (*Change, *retainedFile) {
	c := &Change{Verb: verb, Target: &Target{Name: rapid.SampledFrom(retentionNames).Draw(t, "name")}, Writer: 1, FollowsRules: true, RulesCheck: r.rulesCheck}
	if verb <= Verb_VERB_OVERWRITE {
		for range rapid.IntRange(1, 3).Draw(t, "chunks") {
			c.Chunks = append(c.Chunks, r.chunk(rapid.SampledFrom(r.slabs).Draw(t, "slab"), 7))
		}
	}
	if c.OwnExpiry = verb == Verb_VERB_SET_EXPIRY || rapid.Bool().Draw(t, "own expiry"); c.OwnExpiry {
		c.Expiry = &entry.Expiry{At: r.now.UnixNano() + drawHours(t)}
	}
	return c, r.files[c.Target.Name]
}

func drawHours(t *rapid.T) int64 { return rapid.Int64Range(1, 4).Draw(t, "hours") * int64(time.Hour) }

func (r *retentionRun) write(t *rapid.T) {
	c, f := r.newChange(t, rapid.SampledFrom([]Verb{Verb_VERB_APPEND, Verb_VERB_APPEND, Verb_VERB_PUT, Verb_VERB_OVERWRITE, Verb_VERB_TRUNCATE}).Draw(t, "verb"))
	var size int64
	if f != nil {
		size = f.size
	}
	if c.Verb >= Verb_VERB_OVERWRITE {
		c.Offset = rapid.SampledFrom([]int64{0, size / 2, size, size + 1}).Draw(t, "offset")
	}
	added := totalLength(c.Chunks)
	if r.expect(t, r.finishEdit(r.commitLate(t, c)), r.retains(f) && (c.Verb == Verb_VERB_PUT || c.Verb != Verb_VERB_APPEND && c.Offset != size)) {
		r.written(c.Target.Name, [...]int64{size + added, added, max(size, c.Offset+added), c.Offset}[c.Verb])
	}
}

// restore brings dates from the past, and a retention that may be shorter than the file's.
func (r *retentionRun) restore(t *rapid.T) {
	c, f := r.newChange(t, rapid.SampledFrom([]Verb{Verb_VERB_PUT, Verb_VERB_OVERWRITE, Verb_VERB_TRUNCATE}).Draw(t, "verb"))
	then, size := r.now.UnixNano()-drawHours(t)+int64(time.Hour), totalLength(c.Chunks)
	c.Imports, c.Past = true, &entry.Past{CreatedAt: then, ModifiedAt: then, Retention: drawHours(t) - int64(time.Hour)}
	c.Expiry, c.OwnExpiry, c.Times = entry.Permanent(), true, &Times{Index: timeindex.Of(timeindex.Between(size, then, then))}
	restored := retainedFile{size, then, c.Past.Retention}
	if e, _ := r.file(c.Target.Name); c.Verb == Verb_VERB_OVERWRITE && f != nil {
		c.Attributes = e.Attributes
		c.Offset, restored = f.size, retainedFile{f.size + size, max(f.modified, then), max(f.retention, c.Past.Retention)}
	}
	if r.expect(t, r.change(c), r.retains(f) && c.Verb != Verb_VERB_OVERWRITE) {
		r.written(c.Target.Name, 0)
		*r.files[c.Target.Name] = restored
		r.cover()
	}
}

func (r *retentionRun) name(t *rapid.T) {
	c, f := r.newChange(t, rapid.SampledFrom([]Verb{Verb_VERB_LINK, Verb_VERB_RENAME, Verb_VERB_DELETE}).Draw(t, "verb"))
	from, to, refused := c.Target.Name, rapid.SampledFrom(retentionNames).Draw(t, "to"), r.retains(f)
	if c.Verb != Verb_VERB_DELETE {
		if c.Destination, c.MayLeaveTrash = to, true; to == from || c.Verb == Verb_VERB_LINK && r.files[to] != nil {
			t.Skip()
		}
		refused = refused || f != nil && r.retains(r.files[to])
	}
	if !r.expect(t, r.change(c), refused) {
		return
	}
	if c.Verb != Verb_VERB_DELETE {
		r.files[to] = f
	}
	if c.Verb != Verb_VERB_LINK {
		delete(r.files, from)
	}
	r.cover()
}

func (r *retentionRun) relabel(t *rapid.T) {
	c, f := r.newChange(t, rapid.SampledFrom([]Verb{Verb_VERB_SET_EXPIRY, Verb_VERB_SET_TIER, Verb_VERB_SET_TAGS, Verb_VERB_SET_ATTRIBUTES}).Draw(t, "verb"))
	c.Tier, c.Attributes = entry.Tier_TIER_COLD, &entry.Attributes{Fields: []*entry.Field{{Name: entry.EncodingField, Value: fmt.Sprint(r.index)}}}
	r.expect(t, r.change(c), r.retains(f) && (c.Verb == Verb_VERB_SET_ATTRIBUTES || c.Verb == Verb_VERB_SET_EXPIRY && c.Expiry.At < f.modified+f.retention))
}

func (r *retentionRun) upload(t *rapid.T) {
	name := rapid.SampledFrom(retentionNames).Draw(t, "name")
	upload := &Target{Name: entry.UploadName(name, fmt.Sprintf("%032d", r.index))}
	r.change(&Change{Target: upload})
	r.change(&Change{Verb: Verb_VERB_PUT_PART, Target: upload, Offset: 1, Writer: 1, Chunks: []*NewChunk{r.chunk(r.slabs[0], 7)}})
	begun := r.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: upload, Destination: name, Key: r.key("")}})
	if r.expect(t, r.finishEdit(r.transact(begun.Transaction, &Assembly{Parts: []*ChosenPart{{Number: 1}}})), r.retains(r.files[name])) {
		delete(r.files, name)
		r.written(name, 7)
	}
}

func (r *retentionRun) leaveTrash(t *rapid.T) {
	from, to := rapid.SampledFrom(retentionNames).Draw(t, "name"), rapid.SampledFrom(retentionNames).Draw(t, "to")
	trashed, _ := r.file(entry.TrashMark + from)
	if trashed == nil || r.files[to] != nil {
		t.Skip()
	}
	if verb := rapid.SampledFrom([]Verb{Verb_VERB_RENAME, Verb_VERB_DELETE}).Draw(t, "verb"); r.expect(t, r.takeFromTrash(verb, from, to), false) && verb == Verb_VERB_RENAME {
		r.files[to] = &retainedFile{size: trashed.Size, modified: trashed.ModifiedAt, retention: r.ruleOf(to)}
	}
}

func (r *retentionRun) changeRules(t *rapid.T) {
	change := drawRuleChange(t)
	change.Bucket = rapid.SampledFrom([]string{"b", "b", "c"}).Draw(t, "bucket")
	for _, rule := range change.Rules {
		if rule.Bucket = change.Bucket; rapid.IntRange(0, 2).Draw(t, "retains") == 2 {
			rule.Retention = drawHours(t)
		}
		r.rules[rule.Bucket+"/"+rule.Prefix] = rule.Retention
	}
	r.do(adoption(r.view().rules.current(), change))
	r.cover()
}

func (r *retentionRun) compare(t *rapid.T) {
	r.do(&Command_ConfirmRules{&ConfirmRules{AsOf: r.now.UnixNano()}})
	for _, name := range retentionNames {
		e, _ := r.file(name)
		switch f := r.files[name]; {
		case e == nil && !r.retains(f):
			delete(r.files, name)
		case e == nil || f == nil || *f != retainedFile{e.Size, e.ModifiedAt, e.Retention}:
			t.Fatalf("%s is %v, want %+v", name, e, f)
		}
	}
	if v := r.view(); v.summary.RuleWalk == nil {
		checkInvariants(t, v, r.slabs)
	} else if uses := v.Ask(&Query{Kind: &Query_Audit{&Audit{}}}).Uses; slices.ContainsFunc(uses, func(u *Use) bool { return u.ShortLived != 0 }) {
		t.Fatalf("the audit finds %v", uses)
	}
}

func TestARetainedFileOnlyGrows(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		h := newHarness(time.Minute).withLimits(drawLimits(t)).withTwins(scopedTest{test, t}, rapid.Uint64().Draw(t, "twins"))
		r := &retentionRun{harness: h, files: map[string]*retainedFile{}, rules: map[string]int64{}}
		h.rulesCheck = RulesCheck_RULES_CHECK_MADE
		h.do(&Command_AdoptVersion{protocol.Retention})
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		h.setTrash("b", 3*time.Hour)
		for serial := range uint64(3) {
			r.slabs = append(r.slabs, h.do(&Command_CreateSlab{&Slab{Writer: 1, Serial: serial, Kind: SlabKind(serial)}}).Slab)
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": r.write, "write again": r.write, "restore": r.restore, "name": r.name, "name again": r.name, "relabel": r.relabel,
			"upload": r.upload, "leave the trash": r.leaveTrash, "rules": r.changeRules, "": r.compare,
			"wait":  func(t *rapid.T) { h.now = h.now.Add(time.Duration(drawHours(t)) / 2) },
			"sweep": func(*rapid.T) { h.do(SweepCommand().Kind) },
		})
		h.sweepAll()
		r.compare(t)
		h.compareTwins()
	})
}

// scopedTest has twins fail and clean up with one case of a test.
type scopedTest struct {
	testing.TB
	run *rapid.T
}

func (s scopedTest) Cleanup(clean func())                { s.run.Cleanup(clean) }
func (s scopedTest) Errorf(format string, values ...any) { s.run.Errorf(format, values...) }
func (s scopedTest) Fatalf(format string, values ...any) { s.run.Fatalf(format, values...) }

func (h *harness) retain(span time.Duration) {
	h.do(adoption(h.view().rules.current(), &entry.RuleChange{Bucket: "b", Rules: []*entry.Rule{{Bucket: "b", Retention: int64(span)}}}))
}

func TestNoWrongClockEndsARetention(t *testing.T) {
	h := newHarness(time.Minute)
	h.retain(time.Hour)
	h.shard.SetStamp(Stamp{UnixNanos: h.now.UnixNano(), Doubt: time.Hour}) // Some clock says that it is an hour later.
	h.change(&Change{Target: &Target{Name: "b/f"}})
	for _, step := range []struct {
		wait, doubt time.Duration
		want        Outcome
	}{
		{time.Minute, 24 * time.Hour, Outcome_OUTCOME_RETAINED},
		{118 * time.Minute, 0, Outcome_OUTCOME_RETAINED},
		{time.Minute, 0, Outcome_OUTCOME_DONE},
	} {
		h.now = h.now.Add(step.wait)
		h.shard.SetStamp(Stamp{UnixNanos: h.now.UnixNano(), Doubt: step.doubt})
		if got := h.change(&Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: "b/f"}}).Outcome; got != step.want {
			t.Errorf("after %+v a deletion ends with %v", step, got)
		}
	}
}

func TestARetentionThatComesDuringARenameCounts(t *testing.T) {
	h := newHarness(time.Minute)
	h.change(&Change{Target: &Target{Name: "b/f"}})
	begun := h.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: "b/f"}, Destination: "c/f", Key: h.key("")}})
	h.retain(time.Hour)
	if got := h.transact(begun.Transaction, nil).Outcome; got != Outcome_OUTCOME_RETAINED {
		t.Errorf("the rename ends with %v", got)
	}
}

func TestAppendsToARetainedFileAreAnsweredInRowsAndRaiseNoHold(t *testing.T) {
	h := newHarness(time.Second).withTwins(t, 1)
	h.do(&Command_AdoptVersion{protocol.Retention})
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	h.retain(time.Hour)
	slab, horizons := h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab, map[int64]bool{}
	for range 10 {
		h.now = h.now.Add(time.Minute)
		result := h.change(&Change{Target: &Target{Name: "b/f"}, Writer: 1, Chunks: []*NewChunk{h.chunk(slab, 5)}, Expiry: &entry.Expiry{Ttl: 1}})
		var rows resultWriter
		if rows.addAsRow(result); len(rows.results[0].Rows) == 0 || result.Info.RetainedUntil != h.now.Add(time.Hour).UnixNano() {
			t.Fatalf("an append is answered with %v", rows.results)
		}
		e, _ := h.file("b/f")
		horizons[e.Horizon] = true
	}
	if h.compareTwins(); len(horizons) != 1 || h.twins[0].shard.hot.Files() != 1 {
		t.Errorf("the file has had the horizons %v, and %d files are hot", horizons, h.twins[0].shard.hot.Files())
	}
}

func TestADraftsNameGivesNoWayToARetainedFile(t *testing.T) {
	const draft = "b/folder/" + entry.FolderClaim
	h := newHarness(time.Minute)
	h.retain(time.Hour)
	h.change(&Change{Target: &Target{Name: "b/f"}})
	link := h.do(&Command_Change{&Change{Verb: Verb_VERB_LINK, Target: &Target{Name: "b/f"}, Destination: draft, Key: h.key("")}}).Transaction
	h.do(&Command_Lock{&Lock{Transaction: link.Id, Name: draft}})
	h.do(&Command_Decide{&Decide{Transaction: link.Id, Restores: true}})
	h.do(&Command_Unlock{&Unlock{Transaction: link.Id, Name: draft, File: link.Source.File}})

	if got := h.do(&Command_Freeze{&Freeze{Transaction: 7, Pointer: h.view().names.get(draft).Pointer}}).Outcome; got != Outcome_OUTCOME_RETAINED {
		t.Fatalf("the freeze for an upload, which could relabel the file, ends with %v", got)
	}
	if got := h.change(&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: draft}, Destination: "b/g"}).Outcome; got != Outcome_OUTCOME_RETAINED {
		t.Errorf("a rename that is no restore's ends with %v", got)
	}
	if got := h.change(&Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: draft}}).Outcome; got != Outcome_OUTCOME_DONE {
		t.Errorf("the deletion of the draft's name ends with %v", got)
	}
}
