package catalog

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// Each shard has a copy of the buckets' rules in its log, so that it applies them
// at the same point on all replicas, whatever a gateway believes.
//
// A hot file under a rule has one place in the queue of transitions to the cold tier. Writes leave that
// alone: a check that comes too early only schedules the next.

// ruleTable keeps that copy, and the queues of files and names that the rules must be applied to.
type ruleTable struct {
	*core
	// These are nil until they are first needed.
	ruleSet, mendingRules *entry.RuleSet
	budget                followBudget
}

func (t *ruleTable) current() *entry.RuleSet {
	if t.ruleSet == nil {
		t.ruleSet = cmp.Or(load[entry.RuleSet](t.r, ruleSetSpace.key()), &entry.RuleSet{})
	}
	return t.ruleSet
}

// haveReached is false of zero.
func (t *ruleTable) haveReached(revision uint64) bool {
	return revision != 0 && t.current().Revision >= revision
}

// expiryOf turns what a change asks for into a file's expiry.
func (t *ruleTable) expiryOf(c *Change, name string) *entry.Expiry {
	switch {
	case c.Expiry.GetAt() == entry.Never:
		return nil
	case c.Expiry == nil && c.Verb != Verb_VERB_SET_EXPIRY:
		return t.current().DefaultExpiry(name)
	}
	return c.Expiry
}

// expirySource is that of the expiry which expiryOf returns.
func (c *Change) expirySource() entry.ExpirySource {
	if c.OwnExpiry {
		return entry.ExpirySource_EXPIRY_SOURCE_REQUEST
	}
	return entry.ExpirySource_EXPIRY_SOURCE_UNSETTLED
}

// withAnchorOf returns a change that names the anchor, if it asked for the same as the file has. There may be no file.
func (c *Change) withAnchorOf(e *entry.Entry) *Change {
	if c.Expiry.GetAnchor() == entry.Anchor_ANCHOR_SAME {
		c = c.CloneVT()
		c.Expiry.Anchor = e.GetExpiry().GetAnchor()
	}
	return c
}

// adopt takes a newer rule set, which holds for the expiries of all files from now on (rulechanges.go). If a transition
// rule was added or removed, it queues the rule's prefix, so that sweeps check the names under it.
func (t *ruleTable) adopt(rules *entry.RuleSet) {
	if rules.GetRevision() <= t.current().GetRevision() {
		return
	}
	if rules.Followed {
		t.recordChanges(rules)
	}
	before := t.current()
	if !rules.HasTrashesOf(before) && t.summary.Allows(protocol.Safeguards) { // A description says whether a former trash takes its file.
		changeFeed{t.core}.end()
	}
	if rules.GetRevision() > before.GetRevision()+1 {
		before = &entry.RuleSet{} // Other shards may have gone without any of these rules meanwhile.
	}
	t.queueChanged(rules, before)
	t.queueChanged(t.current(), rules)
	t.queueChangedIndexRules(rules, before)
	t.queueChangedIndexRules(t.current(), rules)
	t.ruleSet = (&entry.RuleSet{Revision: rules.Revision, Rules: rules.Rules, Settings: shardSettings(rules.Settings), Audit: rules.Audit}).CloneVT()
	save(t.w, ruleSetSpace.key(), t.ruleSet)
}

// shardSettings is all that a shard keeps of the buckets' settings.
func shardSettings(all []*entry.BucketSettings) (kept []*entry.BucketSettings) {
	for _, s := range all {
		if len(s.GetPublicPrefixes().GetItems()) > 0 || s.GetTrashSeconds() > 0 || s.GetQuotaBytes() > 0 {
			kept = append(kept, &entry.BucketSettings{
				Bucket: s.Bucket, PublicPrefixes: s.PublicPrefixes, TrashSeconds: s.TrashSeconds, TrashSince: s.TrashSince, QuotaBytes: s.QuotaBytes,
			})
		}
	}
	return kept
}

// giveUp lets any rule set take the place of one revision, and reports whether that is the present one.
func (t *ruleTable) giveUp(revision uint64) bool {
	if t.current().GetRevision() != revision {
		return false
	}
	settings := shardSettings(t.current().Settings)
	for _, s := range settings { // Until the next rule set comes, nothing is public, and each trash stays.
		s.PublicPrefixes = nil
	}
	t.ruleSet = &entry.RuleSet{Rules: t.current().GetRules(), Settings: shardSettings(settings), Audit: t.current().Audit}
	save(t.w, ruleSetSpace.key(), t.ruleSet)
	return true
}

func (t *ruleTable) queueChanged(these, others *entry.RuleSet) {
	for _, rule := range these.GetRules() {
		same := func(r *entry.Rule) bool {
			return r.Prefix == rule.Prefix && r.ColdAfter == rule.ColdAfter && !r.Disabled
		}
		if rule.ColdAfter > 0 && !rule.Disabled && !slices.ContainsFunc(others.In(rule.Bucket), same) {
			t.w.Set(append(prefixQueue.key(), rule.Bucket+"/"+rule.Prefix...), nil)
		}
	}
}

// walkPrefix has the files of the next names under a changed rule checked again.
func (s *Shard) walkPrefix(key []byte) {
	prefix, after := string(key[len(prefixQueue.key()):]), ""
	s.r.Get(key, func(value []byte) { after = string(value) })
	s.names.records.flush(s.w, s.decodedBound()) // Or the scan would miss the names of the last few commands.
	keys := firstKeys(s.r, bindingKey(max(prefix, after+"\x00")), bindingKey(prefix+pastAll), sweepLimit)
	for _, key := range keys {
		after = string(key[len(bindingKey("")):])
		s.announceName(after)
	}
	if len(keys) < sweepLimit {
		s.w.Delete(key)
	} else {
		s.w.Set(key, []byte(after))
	}
}

// announceName tells a file's shard if a name of the file lies under a transition rule, or one that asks for an index.
func (s *Shard) announceName(name string) {
	if pointer, rules := s.names.get(name).GetPointer(), s.rules.current(); pointer != nil && (rules.ColdAfter(name) != entry.Never || rules.IndexRule(name).GetIndex()) {
		s.notify(entry.ShardOf(pointer.File), &Command{Kind: &Command_RecheckRules{&RecheckRules{File: pointer.File, Revision: s.rules.current().Revision}}})
	}
}

// planTransition gives a file its place in the transition queue.
func (t *ruleTable) planTransition(e *entry.Entry) {
	at := entry.Never
	if e.Tier == entry.Tier_TIER_HOT {
		at = t.current().TransitionsAt(e, t.summary.ClusterVersion)
	}
	t.reschedule(transitionQueue, e.Id, &e.TransitionCheck, at)
}

// checkTransition makes a file cold if its time has come. No user changed the file,
// so its version stays.
func (s *Shard) checkTransition(file uint64) {
	e := s.entries.get(file)
	if e == nil {
		return
	}
	if e.Tier == entry.Tier_TIER_HOT && s.rules.current().TransitionsAt(e, s.summary.ClusterVersion) <= s.summary.Now {
		s.repacks.setTier(e, entry.Tier_TIER_COLD)
	}
	s.rules.planTransition(e)
	s.entries.put(file, e)
}

func (t *ruleTable) queueRecheck(c *RecheckRules) { t.w.Set(recheckQueue.key(c.Revision, c.File), nil) }

// dueRechecks returns the keys of files whose rules have arrived here.
func (t *ruleTable) dueRechecks(limit int) [][]byte {
	return t.dueKeys(recheckQueue, int64(t.current().GetRevision()), limit)
}

func (t *ruleTable) sweepDue(now int64) bool {
	return len(t.dueKeys(transitionQueue, now, 1)) > 0 || len(t.dueRechecks(1)) > 0 ||
		len(t.queued(prefixQueue, 1)) > 0 || t.summary.RuleWalk != nil
}

func (s *Shard) sweepRules() {
	for _, key := range s.queued(prefixQueue, 1) {
		s.walkPrefix(key)
	}
	for _, key := range s.rules.dueRechecks(s.rules.filesAllowed(sweepLimit)) {
		s.w.Delete(key)
		s.recheckIndex(number(key, 1))
		s.checkTransition(number(key, 1))
	}
	for _, key := range s.dueKeys(transitionQueue, s.summary.Now, s.rules.filesAllowed(sweepLimit)) {
		s.checkTransition(number(key, 1))
	}
}
