package catalog

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/roster"
)

const bucketWithTrash, timeInTrash = "b", 6 * time.Hour

var contractNames = []string{"b/a", "b/x1", "b/x2", "b/y", "c/a", "c/x"}

// contractRun takes the same steps in a root group with one shard, and in the model.
type contractRun struct {
	*harness
	root  *roster.Roster
	rules contractRules
	files map[uint64]*contractFile
	// rootBehind is how far the root group's clock is behind the shard's.
	rootBehind time.Duration
}

var contractSeeds = flag.Uint64("contract-seeds", 150, "how many histories are held against the contract of rules")

// dice is a test with the source of its choices.
type dice struct {
	*testing.T
	*rand.Rand
}

func anyOf[T any](t *dice, all []T) T { return all[t.IntN(len(all))] }

func TestFilesLiveAsLongAsTheContractSays(t *testing.T) {
	t.Parallel()
	seeds := []uint64{837, 1077} // These have found what few histories show.
	for seed := range *contractSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playHistory(&dice{t, rand.New(rand.NewPCG(seed, 0))}, protocol.Version, nil)
			playHistory(&dice{t, rand.New(rand.NewPCG(seed, 2))}, protocol.SlidingRules-1, func(r *contractRun) []fileStep { return []fileStep{r.upgrade} })
			playHistory(&dice{t, rand.New(rand.NewPCG(seed, 1))}, protocol.Version, func(r *contractRun) []fileStep {
				return []fileStep{r.nameAheadOfRules, r.unlinkBehindRules, r.unlinkBehindRules}
			})
		})
	}
}

// fileStep is given a file's id and one of its names.
type fileStep func(*dice, uint64, string)

func playHistory(t *dice, version uint32, more func(*contractRun) []fileStep) {
	r := &contractRun{harness: newHarness(time.Minute), root: &roster.Roster{ClusterVersion: version}, files: map[uint64]*contractFile{}}
	r.rulesCheck = RulesCheck_RULES_CHECK_MADE
	r.do(&Command_AdoptVersion{version})
	r.putBucket(&roster.PutBucket{Bucket: bucketWithTrash, Settings: &entry.BucketSettings{TrashSeconds: new(uint32(timeInTrash / time.Second))}})
	r.changeRules(t, 2)
	onFiles := []fileStep{r.appendTo, r.giveName, r.giveName, r.giveName, r.remove, r.copyInParts, r.export}
	if more != nil {
		onFiles = append(onFiles, more(r)...)
	}
	for range 200 {
		switch step := t.IntN(9 + len(onFiles)); {
		case step < 3:
			r.put(t)
		case step < 7:
			r.changeRules(t, max(step-3, 1))
		case step == 7:
			r.wait()
		case step == 8:
			r.do(SweepCommand().Kind)
		case len(r.files) > 0:
			id := anyOf(t, slices.Sorted(maps.Keys(r.files)))
			if f := r.files[id]; f.trashedUntil != 0 {
				r.undelete(t, id)
			} else {
				onFiles[step-9](t, id, anyOf(t, slices.Sorted(maps.Keys(f.names))))
			}
		}
		r.compare(t)
	}
}

func (r *contractRun) wait() {
	r.now = r.now.Add(50 * time.Minute)
	r.dropExpired()
}

func (r *contractRun) dropExpired() {
	maps.DeleteFunc(r.files, func(_ uint64, f *contractFile) bool { return f.expiresAt() <= r.now.UnixNano() })
}

func (r *contractRun) compare(t *dice) {
	r.do(&Command_ConfirmRules{&ConfirmRules{Revision: r.root.RuleSet.Revision, AsOf: r.now.UnixNano()}})
	v := r.view()
	for id, f := range r.files {
		if e := v.entries.live(id); e == nil || e.ExpiresAt() != f.expiresAt() {
			t.Fatalf("the file %+v is %v", f, e)
		}
	}
	v.scanEntries(0, func(e *entry.Entry) bool {
		if r.files[e.Id] == nil && !v.hasExpired(e) {
			t.Fatalf("%v should be gone", e)
		}
		return true
	})
}

func (r *contractRun) putBucket(put *roster.PutBucket) {
	r.root = r.root.Apply(&roster.Command{Kind: &roster.Command_PutBucket{PutBucket: put}, FilesFollow: true, StoredAt: r.now.Add(-r.rootBehind).UnixNano()})
}

// storeRules gives a bucket new rules in the root group, and returns those of all buckets.
func (r *contractRun) storeRules(t *dice, before contractRules) (rules contractRules) {
	put := &roster.PutBucket{Bucket: anyOf(t, []string{"b", "b", "c"}), Rules: &entry.RuleSet{}}
	put.Settings = &entry.BucketSettings{QuotaBytes: new(int64(t.IntN(2)))}
	rules = slices.DeleteFunc(slices.Clone(before), func(rule contractRule) bool { return rule.prefix[:1] == put.Bucket })
	for _, prefix := range []string{"", "x", "y"} {
		rule := before.of(put.Bucket + "/" + prefix)
		switch kind := t.IntN(16); {
		case kind == 0, kind < 7 && rule.prefix != put.Bucket+"/"+prefix:
			continue
		case kind == 7:
			rule.life = life{ttl: forEver}
		case kind > 7:
			rule.life, rule.existing = life{int64(1+t.IntN(9)) * int64(time.Hour), kind%2 == 0}, kind > 13
		}
		rule.prefix = put.Bucket + "/" + prefix
		rules, put.Rules.Rules = append(rules, rule), append(put.Rules.Rules, &entry.Rule{Bucket: put.Bucket, Prefix: prefix, Expiry: rule.expiry()})
		if rule.existing {
			put.Existing = append(put.Existing, prefix)
		}
	}
	r.putBucket(put)
	return rules
}

func (l life) expiry() *entry.Expiry {
	if l.ttl == forEver {
		return entry.Permanent()
	} else if l.slides {
		return &entry.Expiry{Ttl: l.ttl, Anchor: entry.Anchor_ANCHOR_MODIFIED}
	}
	return &entry.Expiry{Ttl: l.ttl}
}

func hasLife(e *entry.Entry) func(life) bool {
	return func(l life) bool {
		x := e.GetExpiry()
		return e != nil && (x == nil || life{x.Ttl, x.Slides()}.covers(l) || life{ttl: x.LeastLife}.covers(l))
	}
}

// changeRules makes some changes, of which the shard misses all if there are several. A twin of it takes each at once.
func (r *contractRun) changeRules(t *dice, changes int) {
	twin := r.harness
	if changes > 1 {
		twin = newHarness(time.Minute)
		batch := twin.store.NewBatch()
		for key, value := range recordsOf(r.store) {
			batch.Set([]byte(key), []byte(value))
		}
		batch.Commit()
		twin.restart()
	}
	for range changes {
		before := r.rules
		r.rules, twin.now = r.storeRules(t, before), r.now
		twin.do(&Command_AdoptRules{r.root.RuleSet})
		changed := func(name string) bool {
			old, rule := before.of(name), r.rules.of(name)
			return old.life != rule.life || (old.prefix == "") != (rule.prefix == "") || rule.existing
		}
		for id, f := range r.files {
			f.follow(r.rules, changed, hasLife(twin.view().entries.get(id)))
		}
		for i := range r.rules {
			r.rules[i].existing = false
		}
		if r.dropExpired(); changes > 1 {
			r.wait()
		}
	}
	if changes > 1 {
		r.sweepAll()
		r.do(&Command_AdoptRules{r.root.RuleSet})
	}
	r.root = r.root.Apply(&roster.Command{Kind: &roster.Command_RulesAnnounced{RulesAnnounced: r.root.RuleSet.Revision}})
}

// upgrade comes once in a history, at any point. All rules that there are then count from the last write.
func (r *contractRun) upgrade(t *dice, _ uint64, _ string) {
	if r.root.Allows(protocol.SlidingRules) || t.IntN(5) > 0 {
		return
	}
	r.root = r.root.Apply(&roster.Command{Kind: &roster.Command_RaiseVersion{RaiseVersion: protocol.SlidingRules}, StoredAt: r.now.UnixNano()})
	r.apply(&Command{Kind: &Command_AdoptVersion{protocol.SlidingRules}}, &Command{Kind: &Command_AdoptRules{r.root.RuleSet}})
	before := slices.Clone(r.rules)
	for i := range r.rules {
		r.rules[i].slides = r.rules[i].slides || r.rules[i].ttl != forEver
	}
	for id, f := range r.files {
		f.follow(r.rules, func(name string) bool { return before.of(name) != r.rules.of(name) }, hasLife(r.view().entries.get(id)))
	}
}

func (r *contractRun) send(t *dice, c *Change) *Info {
	c.FollowsRules, c.MayLeaveTrash, c.RulesCheck = true, true, r.rulesCheck
	result := r.change(c)
	if result.Outcome != Outcome_OUTCOME_DONE {
		t.Fatalf("%v ends with %v", c, result.Outcome)
	}
	return result.Info
}

func (r *contractRun) holderOf(name string) *contractFile {
	for _, f := range r.files {
		if _, has := f.names[name]; has && f.trashedUntil == 0 {
			return f
		}
	}
	return nil
}

func (r *contractRun) freeName(t *dice) string {
	name := anyOf(t, contractNames)
	if r.holderOf(name) != nil {
		e, _ := r.file(name)
		r.remove(t, e.Id, name)
	}
	return name
}

// expectInTrash follows the loss of a file's content. The copy is the shard's newest file.
func (r *contractRun) expectInTrash(t *dice, f *contractFile, through string) {
	if !f.hasSayIn(bucketWithTrash) && !f.protected && through[:1] != bucketWithTrash {
		return
	}
	var newest *entry.Entry
	r.view().scanEntries(0, func(e *entry.Entry) bool { newest = e; return true })
	if newest.GetTrashed() == nil || r.files[newest.Id] != nil {
		t.Fatalf("%+v is not in the trash", f)
	}
	kept := f.clone()
	if kept.trashedUntil = r.now.Add(timeInTrash).UnixNano(); f.protected && f.home != bucketWithTrash {
		if kept.names[newest.Links[0].Name] = true; !f.asGuest || !r.root.Allows(protocol.PowerlessGuests) {
			kept.home = bucketWithTrash
		}
	}
	r.files[newest.Id], f.protected, kept.protected = kept, false, false
}

func (r *contractRun) put(t *dice) {
	name, now := anyOf(t, contractNames), r.now.UnixNano()
	c, given := &Change{Verb: Verb_VERB_PUT, Target: &Target{Name: name}, OwnExpiry: t.IntN(8) == 7}, r.rules.of(name).life
	if c.OwnExpiry {
		given = life{ttl: int64(3 * time.Hour)}
		c.Expiry = given.expiry()
	}
	id, f := r.send(t, c).File, r.holderOf(name)
	if f == nil {
		f = &contractFile{home: name[:1], names: map[string]bool{name: true}}
	} else {
		r.expectInTrash(t, f, name)
	}
	f.created, f.modified, f.own, f.ingested, f.grants = now, now, c.OwnExpiry, false, []grant{{given, name}}
	f.comeUnder(r.rules)
	r.files[id] = f
}

func (r *contractRun) appendTo(t *dice, id uint64, name string) {
	c := &Change{Verb: Verb_VERB_APPEND, Target: &Target{Name: name}, Ingested: t.IntN(2) == 0}
	r.send(t, c)
	if r.files[id].modified = r.now.UnixNano(); c.Ingested {
		r.files[id].ingest()
	}
}

func (r *contractRun) remove(t *dice, id uint64, name string) {
	r.send(t, &Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: name}})
	if f := r.files[id]; len(f.names) > 1 {
		f.lose(name)
	} else {
		r.expectInTrash(t, f, name)
		delete(r.files, id)
	}
}

func (r *contractRun) giveName(t *dice, id uint64, name string) {
	verb, to := anyOf(t, []Verb{Verb_VERB_LINK, Verb_VERB_RENAME}), r.freeName(t)
	if to != name {
		r.send(t, &Change{Verb: verb, Target: &Target{Name: name}, Destination: to})
		r.files[id].gain(verb, name, to)
		r.files[id].comeUnder(r.rules)
	}
}

// nameAheadOfRules is a link or a rename that began before some changes of rules, and commits after they were stored.
func (r *contractRun) nameAheadOfRules(t *dice, id uint64, name string) {
	r.now, r.rootBehind = r.now.Add(1), 1
	r.giveName(t, id, name)
	r.changeRules(t, 1+t.IntN(3))
	r.rootBehind = 0
}

// unlinkBehindRules deletes one of a file's names after a change of rules that neither its gateway nor its shard can know of.
func (r *contractRun) unlinkBehindRules(t *dice, id uint64, name string) {
	f := r.files[id]
	if len(f.names) == 1 {
		return
	}
	r.now, r.rootBehind, r.rulesCheck = r.now.Add(1), 1, RulesCheck_RULES_CHECK_FAILED
	r.send(t, &Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: name}})
	r.changeRules(t, 1)
	f.lose(name)
	r.rootBehind, r.rulesCheck = 0, RulesCheck_RULES_CHECK_MADE
}

func (r *contractRun) undelete(t *dice, id uint64) {
	f, name, to := r.files[id], r.view().entries.get(id).Links[0].Name, r.freeName(t)
	r.send(t, &Change{Verb: Verb_VERB_RENAME, Target: TrashTarget(bucketWithTrash, id), Destination: to})
	f.trashedUntil, f.names = 0, map[string]bool{name: f.names[name]}
	if !f.hasNameAtHome() {
		f.home = ""
	}
	f.gain(Verb_VERB_RENAME, name, to)
	f.comeUnder(r.rules)
}

// copyInParts changes nothing but the file's id.
func (r *contractRun) copyInParts(t *dice, id uint64, name string) {
	f, upload := r.files[id], entry.UploadName(name, fmt.Sprintf("%032d", r.index))
	if len(f.names) > 1 || f.home == "" { // Such a file is only relabelled.
		return
	}
	copied := r.send(t, &Change{Verb: Verb_VERB_PUT, Target: &Target{Name: upload}}).File
	rename := r.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: upload}, Destination: name, Key: r.key("")}}).Transaction
	frozen := r.do(&Command_Freeze{&Freeze{Transaction: rename.Id, Pointer: r.view().names.get(name).Pointer, FollowsRules: true}})
	r.finishEdit(r.transact(rename, &Assembly{Inherited: frozen.Lifespan, Verbatim: true}))
	r.expectInTrash(t, f, name)
	delete(r.files, id)
	r.files[copied] = f
}

// export describes a file, deletes it, and imports it under its name once the rules have changed.
func (r *contractRun) export(t *dice, id uint64, name string) {
	f, v := r.files[id].clone(), r.view()
	if len(f.names) > 1 || f.home == "" {
		return
	}
	d := v.description(v.entries.get(id))
	r.remove(t, id, name)
	r.changeRules(t, 1)
	c := &Change{Verb: Verb_VERB_PUT, Target: &Target{Name: name}, Past: d.Past, Expiry: entry.Permanent(), OwnExpiry: true, Imports: true}
	if d.Expiry != nil {
		c.Expiry = d.Expiry
	}
	id = r.send(t, c).File
	f.names[name] = false // The lack of a rule counts only for a name that gave the expiry.
	f.follow(r.rules, func(string) bool { return true }, hasLife(r.view().entries.get(id)))
	f.names[name] = true
	f.comeUnder(r.rules)
	r.files[id] = f
}
