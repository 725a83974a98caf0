package catalog

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// Each shard has a copy of the buckets' rules in its log, so that it applies them
// at the same point on all replicas, whatever a gateway believes.
//
// A hot file under a rule has one place in the cooling queue. Writes leave that
// alone: a check that comes too early only schedules the next.

func (s *state) rules() *entry.RuleSet {
	if s.ruleSet == nil {
		s.ruleSet = cmp.Or(load[entry.RuleSet](s.r, ruleSetSpace.key()), &entry.RuleSet{})
	}
	return s.ruleSet
}

// expiryOf turns what a change asks for into a file's expiry.
func (s *Shard) expiryOf(c *Change, name string) *entry.Expiry {
	switch {
	case c.Expiry.GetAt() == entry.Never:
		return nil
	case c.Expiry == nil && c.Verb != Verb_VERB_SET_EXPIRY:
		return s.rules().DefaultExpiry(name)
	}
	return c.Expiry
}

// adoptRules takes a newer rulebook, and has the names looked over that lie under
// a rule for cooling which came or went.
func (s *Shard) adoptRules(rules *entry.RuleSet) {
	if rules.GetRevision() <= s.rules().GetRevision() {
		return
	}
	s.queueChangedRules(rules, s.rules())
	s.queueChangedRules(s.rules(), rules)
	s.ruleSet = rules.CloneVT()
	save(s.w, ruleSetSpace.key(), rules)
}

func (s *Shard) queueChangedRules(these, others *entry.RuleSet) {
	for _, rule := range these.GetRules() {
		same := func(r *entry.Rule) bool { return r.Prefix == rule.Prefix && r.ColdAfter == rule.ColdAfter }
		if rule.ColdAfter > 0 && !slices.ContainsFunc(others.In(rule.Bucket), same) {
			s.w.Set(append(prefixQueue.key(), rule.Bucket+"/"+rule.Prefix...), nil)
		}
	}
}

// walkPrefix has the next names under a changed rule reconsidered.
func (s *Shard) walkPrefix(key []byte) {
	prefix, after := string(key[len(prefixQueue.key()):]), ""
	s.r.Get(key, func(value []byte) { after = string(value) })
	s.bindings.flush(s.w, s.Limits.DecodedRecords) // Or the scan would miss the names of the last few commands.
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

// announceName tells a file's shard if a name of the file lies under a rule for cooling.
func (s *Shard) announceName(name string) {
	if pointer := s.bindings.get(s.r, name).GetPointer(); pointer != nil && s.rules().ColdAfter(name) != entry.Never {
		s.notify(entry.ShardOf(pointer.File), &Command{Kind: &Command_RecheckRules{&RecheckRules{File: pointer.File, Revision: s.rules().Revision}}})
	}
}

// planTransition gives a file its place in the cooling queue.
func (s *Shard) planTransition(e *entry.Entry) {
	at := entry.Never
	if e.Tier == entry.Tier_TIER_HOT {
		at = s.rules().TransitionsAt(e)
	}
	s.reschedule(transitionQueue, e.Id, &e.TransitionCheck, at)
}

// checkTransition makes a file cold if its time has come. No user changed the file,
// so its version stays.
func (s *Shard) checkTransition(file uint64) {
	e := s.entries.get(s.r, file)
	if e == nil {
		return
	}
	if e.Tier == entry.Tier_TIER_HOT && s.rules().TransitionsAt(e) <= s.summary.Now {
		s.setTier(e, entry.Tier_TIER_COLD)
	}
	s.planTransition(e)
	s.entries.put(file, e)
}

// dueRechecks returns the keys of files whose rules have arrived here.
func (s *state) dueRechecks(limit int) [][]byte {
	return s.dueKeys(recheckQueue, int64(s.rules().GetRevision()), limit)
}

func (s *state) rulesDue(now int64) bool {
	return len(s.dueKeys(transitionQueue, now, 1)) > 0 || len(s.dueRechecks(1)) > 0 ||
		len(s.queued(prefixQueue, 1)) > 0
}

func (s *Shard) sweepRules() {
	for _, key := range s.queued(prefixQueue, 1) {
		s.walkPrefix(key)
	}
	for _, key := range s.dueRechecks(sweepLimit) {
		s.w.Delete(key)
		s.checkTransition(number(key, 1))
	}
	for _, key := range s.dueKeys(transitionQueue, s.summary.Now, sweepLimit) {
		s.checkTransition(number(key, 1))
	}
}
