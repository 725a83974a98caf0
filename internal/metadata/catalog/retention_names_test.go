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
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
)

// namesRun sends any request to the files of three buckets, and then compares each file with what it was before.
// It does not predict answers, and so holds for every way to a file at once.
type namesRun struct {
	*harness
	slab *Slab
	// before and trashed have the files as the last step left them, by their ids.
	before, trashed map[uint64]*entry.Entry
	// imported says that the last step was an import, which may bring a retention along.
	imported bool
	// movedTo is the name that the last step has renamed a file to.
	movedTo string
}

var crossingNames = []string{"b/x", "b/y", "b/d/", "c/x", "c/y", "d/x"}

func (r *namesRun) newChange(t *rapid.T, verbs ...Verb) *Change {
	name := rapid.SampledFrom(crossingNames).Draw(t, "name")
	c := &Change{
		Verb: rapid.SampledFrom(verbs).Draw(t, "verb"), Target: &Target{Name: name},
		Writer: 1, FollowsRules: true, RulesCheck: r.rulesCheck, MayLeaveTrash: true,
	}
	if c.Verb <= Verb_VERB_OVERWRITE && rapid.Bool().Draw(t, "bytes") {
		c.Chunks = []*NewChunk{r.chunk(r.slab, 7)}
	}
	return c
}

func (r *namesRun) drawExpiry(t *rapid.T) *entry.Expiry {
	span := 2 * drawHours(t)
	return rapid.SampledFrom([]*entry.Expiry{
		entry.Permanent(), {At: r.now.UnixNano() + span}, {Ttl: span}, {Ttl: span, Anchor: entry.Anchor_ANCHOR_MODIFIED},
	}).Draw(t, "expiry")
}

func drawType(t *rapid.T) []*entry.Field {
	return rapid.SampledFrom([][]*entry.Field{nil, {{Name: entry.TypeField, Value: "a/a"}}, {{Name: entry.TypeField, Value: "b/b"}}}).Draw(t, "type")
}

func (r *namesRun) write(t *rapid.T) {
	c := r.newChange(t, Verb_VERB_APPEND, Verb_VERB_APPEND, Verb_VERB_PUT, Verb_VERB_TRUNCATE)
	if c.Verb == Verb_VERB_PUT {
		c.Attributes = &entry.Attributes{Fields: drawType(t), Tag: "tag"}
	}
	r.change(c)
}

func (r *namesRun) name(t *rapid.T) {
	c := r.newChange(t, Verb_VERB_LINK, Verb_VERB_LINK, Verb_VERB_RENAME, Verb_VERB_DELETE)
	if c.Verb != Verb_VERB_DELETE {
		c.Destination = rapid.SampledFrom(crossingNames).Draw(t, "to")
	}
	if c.Verb == Verb_VERB_RENAME {
		r.movedTo = c.Destination
	}
	r.change(c)
}

func (r *namesRun) adjust(t *rapid.T) {
	c := r.newChange(t, Verb_VERB_SET_EXPIRY, Verb_VERB_SET_ATTRIBUTES)
	if c.OwnExpiry = c.Verb == Verb_VERB_SET_EXPIRY; c.OwnExpiry {
		c.Expiry = r.drawExpiry(t)
	} else {
		c.Fields = append(drawType(t), entry.NewMtime(r.now))
	}
	r.change(c)
}

// continueCopy is the import of a restore or a copy that finds a retained file. One that keeps the type and the life must succeed.
func (r *namesRun) continueCopy(t *rapid.T) {
	c := r.newChange(t, Verb_VERB_OVERWRITE)
	e, _ := r.file(c.Target.Name)
	if e == nil {
		t.Skip()
	}
	c.Offset, c.Imports, c.Expiry, c.OwnExpiry, r.imported = e.Size, true, r.drawExpiry(t), true, true
	c.Past = &entry.Past{CreatedAt: e.CreatedAt, ModifiedAt: e.ModifiedAt, Retention: e.Retention, Ruled: c.Expiry.At == 0 && rapid.Bool().Draw(t, "ruled")}
	c.Attributes = &entry.Attributes{Fields: drawType(t)}
	c.Times = &Times{Index: timeindex.Of(timeindex.Between(totalLength(c.Chunks), e.ModifiedAt, e.ModifiedAt))}
	faithful := c.Expiry.At == entry.Never && c.Attributes.Field(entry.TypeField) == e.Attributes.Field(entry.TypeField)
	result := r.change(c)
	if after, _ := r.file(c.Target.Name); faithful && (result.Outcome != Outcome_OUTCOME_DONE || after.Attributes.GetTag() != "") {
		t.Fatalf("a faithful import ends with %v, and leaves %v", result.Outcome, after)
	}
}

func (r *namesRun) configure(t *rapid.T) {
	bucket := rapid.SampledFrom([]string{"b", "c", "d"}).Draw(t, "bucket")
	rule, change := &entry.Rule{Bucket: bucket}, &entry.RuleChange{Bucket: bucket}
	switch rapid.IntRange(0, 4).Draw(t, "setting") {
	case 0:
		rule.Retention = drawHours(t)
	case 1:
		rule.Expiry, change.Existing = &entry.Expiry{Ttl: drawHours(t)}, []string{""}
	case 2:
		rule.ColdAfter, rule.Index = 1, new(true)
	default:
		r.setTrash(bucket, time.Duration(drawHours(t)))
		return
	}
	change.Rules = []*entry.Rule{rule}
	r.do(adoption(r.view().rules.current(), change))
}

// deciding returns the names whose rules count: the file's own, or else those that renames gave it.
func deciding(e *entry.Entry) (names []string) {
	for _, link := range e.Links {
		if !link.Guest || link.Ruling && e.Bucket() == "" {
			names = append(names, link.Name)
		}
	}
	return names
}

func isMarker(e *entry.Entry) bool {
	return e.Size == 0 && len(e.Links) == 1 && strings.HasSuffix(e.Links[0].Name, "/")
}

func (r *namesRun) checkKept(t *rapid.T, old, e *entry.Entry) {
	lost := func(l *entry.Link) bool { return e.Link(l.Generation) == nil }
	had, inADay := old.Attributes.Field(entry.TypeField), r.now.Add(24*time.Hour).UnixNano()
	switch {
	case e == nil || e.Size < old.Size || e.CreatedAt != old.CreatedAt || slices.ContainsFunc(old.Links, lost):
		t.Fatalf("the retained file %v has become %v", old, e)
	case e.ExpiresAt() < old.ExpiresAt() || e.ExpiresIfWrittenAt(inADay) < old.ExpiresIfWrittenAt(inADay):
		t.Fatalf("the life of the retained file %v is shorter in %v", old, e)
	case had != "" && e.Attributes.Field(entry.TypeField) != had:
		t.Fatalf("the retained file %v has another type in %v", old, e)
	}
}

func (r *namesRun) checkRules(t *rapid.T, v *View, old, e *entry.Entry) {
	var due int64
	rules, asked := v.rules.current(), false
	for _, name := range deciding(e) {
		due, asked = max(due, rules.RetentionOf(name)), asked || rules.IndexRule(name).GetIndex()
	}
	allowed := max(due, old.GetRetention(), rules.RetentionOf(r.movedTo))
	switch {
	case isMarker(e) && (v.describe(e).RetainedUntil != 0 || old == nil && e.Retention != 0):
		t.Fatalf("the marker %v is retained", e)
	case !isMarker(e) && e.Retention < due:
		t.Fatalf("%v lacks its retention of %v", e, due)
	case e.Retention > allowed && !r.imported:
		t.Fatalf("a guest has locked %v", e)
	case !asked && (v.rules.indexes(e) || e.Tier == entry.Tier_TIER_COLD && old.GetTier() != e.Tier):
		t.Fatalf("a guest has decided how %v is stored", e)
	}
}

// checkTrashed holds that a trash owns only what its bucket has owned.
func (r *namesRun) checkTrashed(t *rapid.T, e *entry.Entry, owners map[int64][]string) {
	if r.trashed[e.Id] == nil && e.Bucket() != "" && !slices.Contains(owners[e.CreatedAt], e.Bucket()) {
		t.Fatalf("the trash of %s owns %v, which has belonged to %v", e.Bucket(), e, owners[e.CreatedAt])
	}
	r.trashed[e.Id] = e
}

func (r *namesRun) compare(t *rapid.T, owners map[int64][]string) {
	r.do(&Command_ConfirmRules{&ConfirmRules{AsOf: r.now.UnixNano()}})
	v, after := r.view(), map[uint64]*entry.Entry{}
	v.scanEntries(0, func(e *entry.Entry) bool {
		if e.Trashed != nil {
			r.checkTrashed(t, e, owners)
		} else if !v.hasExpired(e) {
			after[e.Id], owners[e.CreatedAt] = e, append(owners[e.CreatedAt], e.Bucket())
		}
		return true
	})
	for _, id := range slices.Sorted(maps.Keys(r.before)) {
		if old := r.before[id]; r.now.UnixNano() < v.describe(old).RetainedUntil {
			r.checkKept(t, old, after[id])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(after)) {
		r.checkRules(t, v, r.before[id], after[id])
	}
	r.before, r.imported, r.movedTo = after, false, ""
	r.now = r.now.Add(time.Second) // So the time of its creation tells each content.
}

func TestNoLinkTrashOrImportGetsRoundTheRules(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		h := newHarness(time.Minute).withTwins(scopedTest{test, t}, rapid.Uint64().Draw(t, "twins"))
		r, owners := &namesRun{harness: h, trashed: map[uint64]*entry.Entry{}}, map[int64][]string{}
		h.rulesCheck = RulesCheck_RULES_CHECK_MADE
		h.do(&Command_AdoptVersion{protocol.Version})
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		r.slab = h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab
		h.change(&Change{Target: &Target{Name: "b/x"}, Writer: 1, Chunks: []*NewChunk{h.chunk(r.slab, 7)}})
		h.rebind(Verb_VERB_LINK, "b/x", "b/y")
		h.rebind(rapid.SampledFrom([]Verb{Verb_VERB_LINK, Verb_VERB_RENAME}).Draw(t, "first verb"), "b/y", "c/x")
		if rapid.Bool().Draw(t, "only a trash is left") {
			h.setTrash("c", time.Hour)
			h.change(&Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: "c/x"}, RulesCheck: h.rulesCheck})
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": r.write, "name": r.name, "name again": r.name, "adjust": r.adjust, "continue a copy": r.continueCopy,
			"configure": r.configure, "configure again": r.configure,
			"wait":  func(t *rapid.T) { h.now = h.now.Add(time.Duration(drawHours(t)) / 4) },
			"sweep": func(*rapid.T) { h.do(SweepCommand().Kind) },
			"":      func(t *rapid.T) { r.compare(t, owners) },
		})
		h.sweepAll()
		checkInvariants(t, h.view(), []*Slab{r.slab})
		h.compareTwins()
	})
}

// withMovedName has a file of b whose second name has been renamed into c, which has a trash.
func withMovedName() *script {
	s := &script{harness: withRuledLog()}
	s.do(&Command_AdoptVersion{protocol.PowerlessGuests})
	s.change(&Change{Verb: Verb_VERB_TRUNCATE, Target: &Target{Name: "b/f"}, Offset: 100})
	s.rebind(Verb_VERB_LINK, "b/f", "b/second")
	s.rebind(Verb_VERB_RENAME, "b/second", "c/f")
	s.play("trash", "c", options{"for": "10h"})
	return s
}

func TestATrashKeepsAGuestAsAGuest(t *testing.T) {
	for _, steps := range []string{"truncate b/f", "delete b/f", "link b/f d/f,delete b/f,delete d/f"} {
		s := withMovedName()
		s.play("delete", "c/f", nil)
		for step := range strings.SplitSeq(steps, ",") {
			words := append(strings.Fields(step), "")
			s.play(words[0], words[1], options{"to": words[2], "admin": ""})
		}
		if kept, _ := s.file(entry.TrashMark); kept.GetSize() != 100 || kept.Bucket() != "" {
			t.Errorf("after %q the trash has %v", steps, kept)
		}
	}
}

func TestTheQuotaOfAGuestsTrashStopsNoTruncation(t *testing.T) {
	s := withMovedName()
	rules := s.view().rules.current().CloneVT()
	rules.Revision, rules.SettingsOf("c").QuotaBytes = rules.Revision+1, new(int64(1))
	s.do(&Command_AdoptRules{rules})
	s.do(&Command_SetFullBuckets{&FullBuckets{Buckets: []*FullBucket{{Bucket: "c", QuotaBytes: 1}}}})
	if got := fmt.Sprint(s.play("truncate", "b/f", nil), ", ", s.play("trashed", "c/", nil)); got != "done, nothing" {
		t.Errorf("the truncation and the trash: %s", got)
	}
}

func TestAnUpgradeFreesAMarker(t *testing.T) {
	s := &script{harness: newHarness(time.Minute)}
	s.do(&Command_AdoptVersion{protocol.Retention})
	s.retain(time.Hour)
	s.play("put", "b/folder/", nil)
	if got := s.play("delete", "b/folder/", nil); got != "retained" {
		t.Errorf("in an old log the deletion ends with %s", got)
	}
	s.do(&Command_AdoptVersion{protocol.ListedRetention})
	if got := s.play("delete", "b/folder/", nil); got != "done" {
		t.Errorf("the deletion ends with %s", got)
	}
}
