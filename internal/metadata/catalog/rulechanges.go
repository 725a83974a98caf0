package catalog

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A change of rules moves the expiries of any number of files in one commit, and visits none of them. It only records
// what has changed for which prefix. Whoever loads an entry applies the changes that it has not followed yet, so
// nothing ever sees or acts on an expiry that is out of date.
//
// Sweeps then walk through all files, store their new expiries, raise their horizons and holds, and at the end drop the
// records. Until the walk reaches a file, those records stand in for the longer holds (heldFor). That is safe
// because a hold is released when its last byte dies, whatever its lifetime.

const (
	// filesPerWalk is how many files a sweep looks at. They lie together, and it changes at most sweepLimit of them.
	filesPerWalk = 16 * sweepLimit
	// manyLifetimeChanges is the number of records from which a shard asks for a pause in the changes of rules.
	manyLifetimeChanges = 4 * entry.MaxRules
)

// lifetimeChangeKey has the prefix's length first, so that a name needs one seek for each length that is in use.
func lifetimeChangeKey(pass uint64, prefix string) []byte {
	return append(lifetimeChangeSpace.key(pass, uint64(len(prefix))), prefix...)
}

// recordChanges notes how the lifetimes change on the way to a newer rule set.
func (t *ruleTable) recordChanges(next *entry.RuleSet) {
	reached := t.current()
	for _, change := range next.Unannounced {
		if change.Revision > t.current().Revision {
			t.confirmRulesUntil(change.StoredAt) // The change counts from then on, however late it comes.
			t.recordChange(reached.In(change.Bucket), change)
			t.noteRetaining(change)
			reached = reached.With(change.Bucket, change.Rules)
		}
	}
	// That leaves a difference only if the shard or the root group has been recovered from an older copy.
	var buckets []string
	for _, rule := range slices.Concat(reached.Rules, next.Rules) {
		buckets = append(buckets, rule.Bucket)
	}
	slices.Sort(buckets)
	for _, bucket := range slices.Compact(buckets) {
		t.recordChange(reached.In(bucket), &entry.RuleChange{Bucket: bucket, Rules: next.In(bucket)})
	}
}

// recordChange puts the retentions first, so that a shorter lifetime which comes with one ends no file that it covers.
func (t *ruleTable) recordChange(before []*entry.Rule, change *entry.RuleChange) {
	t.recordRetentions(before, change)
	t.record(entry.LifetimeChanges(before, change))
}

// addChange counts a change of so many records, and returns the pass that they belong to.
func (t *ruleTable) addChange(count int) uint64 {
	changeFeed{t.core}.end()
	t.summary.RuleChanges++
	t.summary.RuleWalk = cmp.Or(t.summary.RuleWalk, &RuleWalk{Pass: t.summary.RuleChanges})
	walk := t.summary.RuleWalk
	pass, records := walk.Pass, &walk.Records
	if walk.After != 0 {
		pass, records = walk.Pass+1, &walk.NextRecords
	}
	*records += int64(count)
	t.charge(count)
	return pass
}

func (t *ruleTable) record(changes []*entry.LifetimeChange) {
	if len(changes) == 0 || t.summary.Files == 0 {
		return
	}
	pass := t.addChange(len(changes))
	for _, c := range changes {
		c.Number, c.At = t.summary.RuleChanges, t.rulesConfirmedAt()
		if t.summary.Allows(protocol.Safeguards) {
			c.Version = t.summary.ClusterVersion
		}
		save(t.w, binary.BigEndian.AppendUint64(lifetimeChangeKey(pass, c.Prefix), c.Number), c)
	}
}

func (t *ruleTable) pendingRecords() int64 {
	return t.summary.RuleWalk.GetRecords() + t.summary.RuleWalk.GetNextRecords()
}

func (t *ruleTable) backlogged() bool { return t.pendingRecords() >= manyLifetimeChanges }

// follow brings an entry up to date with the recorded changes, and reports whether any concerned it.
func (t *ruleTable) follow(e *entry.Entry) (concerned bool) {
	if !t.behindRules(e) {
		return false
	}
	concerned = t.mend(e)
	return t.followThrough(e, t.summary.RuleChanges) || concerned
}

func (t *ruleTable) followThrough(e *entry.Entry, last uint64) (concerned bool) {
	names, spent := e.RuledNames(), t.spent
	names.All = append(names.All, t.lostPrefixes(e)...)
	pending := slices.DeleteFunc(t.pendingChanges(names.All, e.FollowedChange), func(p pendingChange) bool { return p.Number > last })
	retentions := t.pendingRetentions(e)
	t.chargeFollowing(t.spent - spent + len(pending)*len(names.All)/namesPerRecord)
	if concerned = len(pending) > 0 && e.ExpirySource == entry.ExpirySource_EXPIRY_SOURCE_UNSETTLED; concerned {
		first := make([]*entry.LifetimeChange, len(names.All))
		for changes := range byNumber(pending, len(first)) {
			for i := range first {
				first[i] = cmp.Or(first[i], changes[i])
			}
		}
		e.Settle(func(name string) *entry.Expiry {
			if change := first[slices.Index(names.All, name)]; change != nil {
				return change.Before
			}
			return t.current().DefaultExpiry(name)
		})
	}
	for changes := range byNumber(pending, len(names.All)) {
		concerned = retentions.followThrough(e, cmp.Or(changes...).Number) || concerned
		concerned = e.Follow(names, changes) || concerned
	}
	e.FollowedChange = last
	return retentions.followThrough(e, last) || concerned
}

func (c *core) behindRules(e *entry.Entry) bool {
	return c.summary.RuleWalk != nil && e != nil && e.FollowedChange < c.summary.RuleChanges
}

// pendingChange is a record, with the indexes of the names that its prefix includes.
type pendingChange struct {
	*entry.LifetimeChange
	names []int
}

// pendingChanges returns the changes of some names with numbers beyond one, by number and then by the length of the prefix.
// It reads no record twice, however many names there are.
func (c *core) pendingChanges(names []string, after uint64) (pending []pendingChange) {
	if len(names) == 0 {
		return nil
	}
	sorted := make([]int, len(names))
	for i := range sorted {
		sorted[i] = i
	}
	slices.SortFunc(sorted, func(a, b int) int { return strings.Compare(names[a], names[b]) })
	first, prefixAt := c.summary.RuleWalk.Pass, len(lifetimeChangeKey(0, ""))
	c.r.SkipScan(lifetimeChangeSpace.key(first), lifetimeChangeSpace.key(first+2), func(key, value []byte) ([]byte, bool) {
		c.charge(1)
		pass, length := number(key, 0), number(key, 1)
		prefix := string(key[prefixAt:][:length])
		rest := sorted[sort.Search(len(sorted), func(i int) bool { return names[sorted[i]] >= prefix }):]
		included := rest[:sort.Search(len(rest), func(i int) bool { return !strings.HasPrefix(names[rest[i]], prefix) })]
		switch {
		case len(rest) == 0:
			return lifetimeChangeSpace.key(pass, length+1), true
		case len(included) == 0:
			next := names[rest[0]]
			return append(lifetimeChangeSpace.key(pass, length), next[:min(len(next), len(prefix))]...), true
		case binary.BigEndian.Uint64(key[prefixAt+len(prefix):]) <= after:
			return binary.BigEndian.AppendUint64(lifetimeChangeKey(pass, prefix), after+1), true
		}
		pending = append(pending, pendingChange{decode[entry.LifetimeChange](key, value), included})
		return nil, true
	})
	slices.SortStableFunc(pending, func(a, b pendingChange) int { return cmp.Compare(a.Number, b.Number) })
	return pending
}

// byNumber yields what each change of rules means for each of so many names. It reuses its slice.
func byNumber(pending []pendingChange, names int) iter.Seq[[]*entry.LifetimeChange] {
	return func(yield func([]*entry.LifetimeChange) bool) {
		changes := make([]*entry.LifetimeChange, names)
		for i, p := range pending {
			for _, name := range p.names {
				changes[name] = p.LifetimeChange // The longest prefix comes last.
			}
			if i+1 < len(pending) && pending[i+1].Number == p.Number {
				continue
			}
			if !yield(changes) {
				return
			}
			clear(changes)
		}
	}
}

// awaitsWalk reports whether a change of rules has moved a file's expiry, and coverExpiry has yet to follow.
func (c *core) awaitsWalk(e *entry.Entry) bool {
	expiry := e.ExpiresAt()
	return c.summary.RuleWalk != nil && (e.ExpirySource == entry.ExpirySource_EXPIRY_SOURCE_RULES || e.Retention != 0) &&
		(expiry > e.Horizon || expiry < cmp.Or(e.ExpiryCheck, entry.Never))
}

// heldFor returns how long a slab is held for one of its files.
func (c *core) heldFor(e *entry.Entry, hold *Hold) int64 {
	if hold != nil && c.awaitsWalk(e) {
		return max(hold.Until, entry.Lifetime(e.ExpiresAt(), c.Granularity))
	}
	return hold.GetUntil()
}

// walkFiles takes the walk a step further.
func (s *Shard) walkFiles() {
	walk := s.summary.RuleWalk
	if walk == nil || s.rules.followedEnough() {
		return
	}
	var concerned []uint64
	visited, ended := 0, true
	s.entries.scan(walk.After, func(e *entry.Entry) bool {
		if ended = visited == 0 || visited < filesPerWalk && len(concerned) < sweepLimit && !s.exhausted() && !s.rules.followedEnough(); !ended {
			return false
		}
		visited, walk.After = visited+1, e.Id
		s.charge(s.entries.namesCost(e))
		if s.rules.follow(e) || s.awaitsWalk(e) {
			concerned = append(concerned, e.Id)
			s.charge(int(min(e.Extents, int64(s.Limits.Budget)))) // Ahead of the work, to end the step in time.
			if e.EditPending() {
				s.charge(s.Limits.Budget)
			}
		}
		return true
	})
	for _, file := range concerned {
		e := s.entries.get(file)
		s.coverExpiry(e)
		s.entries.put(file, e)
	}
	if !ended {
		return
	}
	s.w.DeleteRange(lifetimeChangeSpace.key(walk.Pass), lifetimeChangeSpace.key(walk.Pass+1))
	if s.summary.RuleWalk = nil; walk.NextRecords > 0 {
		s.summary.RuleWalk = &RuleWalk{Pass: walk.Pass + 1, Records: walk.NextRecords, Mending: walk.Mending, LastRetention: walk.LastRetention}
	} else if walk.Mending != nil {
		s.w.Delete(mendingRulesKey())
	}
}

// inheritsFromOtherRules reports whether an upload would take over an expiry from a shard that had other rules than this one
// has now. It would then miss a change, or follow one twice, so the completion must start over.
func (s *Shard) inheritsFromOtherRules(c *Decide) bool {
	inherited := c.Assembly.GetInherited()
	return c.FollowsRules && inherited != nil && inherited.FollowedRevision != s.rules.current().Revision
}
