package roster

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// Shards get the latest rules, and so may skip a revision. But each change of a lifetime counts for the files that exist.
// So the rule set also carries those changes, until a gateway has seen every shard take them.

// unannouncedBytes bounds them for each bucket, but for the last.
const unannouncedBytes = 32 << 10

// RulesBacklogged reports whether a bucket's rules cannot change until the shards have taken its earlier changes.
func (r *Roster) RulesBacklogged(bucket string) bool {
	bytes := 0
	for _, change := range r.RuleSet.GetUnannounced() {
		if change.Bucket == bucket {
			bytes += change.SizeVT()
		}
	}
	return bytes >= unannouncedBytes
}

func (r *Roster) setRules(command *Command, bucket string, rules []*entry.Rule) {
	before := r.RuleSet
	r.RuleSet = before.With(bucket, rules)
	r.RuleSet.Followed, r.RuleSet.Unannounced = command.FilesFollow, before.GetUnannounced()
	change := &entry.RuleChange{Revision: r.RuleSet.Revision, Bucket: bucket, Existing: command.GetPutBucket().GetExisting()}
	if r.Allows(protocol.Safeguards) && command.StoredAt != 0 {
		change.StoredAt, change.DueAt = command.StoredAt, command.StoredAt+command.StoredDoubt+int64(entry.Handover)
	}
	for _, rule := range rules {
		if !rule.Disabled && (rule.Expiry != nil || rule.AbortAfter != 0 || rule.Retention != 0) {
			change.Rules = append(change.Rules, &entry.Rule{Bucket: bucket, Prefix: rule.Prefix, Expiry: rule.Expiry, AbortAfter: rule.AbortAfter, Retention: rule.Retention})
		}
	}
	if command.FilesFollow && len(entry.LifetimeChanges(before.In(bucket), change))+len(entry.RetentionChanges(before.In(bucket), change)) > 0 {
		r.RuleSet.Unannounced = append(slices.Clone(r.RuleSet.Unannounced), change)
	}
}

// slideRules comes with protocol.SlidingRules. An earlier rule does not show whether it chose to count from a file's creation,
// or named no anchor. So all count from the last write now, and the files that exist follow that as they do any change.
func (r *Roster) slideRules(raise *Command) {
	change := &Command{FilesFollow: true, StoredAt: raise.StoredAt, StoredDoubt: raise.StoredDoubt}
	fromCreation := func(rule *entry.Rule) bool { return rule.Expiry.GetTtl() > 0 && !rule.Expiry.Slides() }
	for _, bucket := range r.Buckets {
		if !slices.ContainsFunc(r.RuleSet.In(bucket), fromCreation) {
			continue
		}
		rules := (&entry.RuleSet{Rules: r.RuleSet.In(bucket)}).CloneVT().Rules
		for _, rule := range rules {
			if fromCreation(rule) {
				rule.Expiry.Anchor = entry.Anchor_ANCHOR_MODIFIED
				if raise.SkipsFinish {
					r.SlidRules = append(r.SlidRules, bucket+"/"+rule.Prefix)
				}
			}
		}
		r.setRules(change, bucket, rules)
	}
}

func (r *Roster) forgetRuleChanges(through uint64) bool {
	s := r.RuleSet
	left := slices.DeleteFunc(slices.Clone(s.GetUnannounced()), func(c *entry.RuleChange) bool { return c.Revision <= through })
	r.RuleSet = &entry.RuleSet{Revision: s.GetRevision(), Rules: s.GetRules(), Followed: s.GetFollowed(), Unannounced: left, Settings: s.GetSettings(), Audit: s.GetAudit()}
	return len(left) < len(s.GetUnannounced())
}

// keepingNever adds to some rules each "never" of the old ones for whose prefix they have no such setting.
// It keeps its place in the list, so that rules which were read and put back stay as they are.
func keepingNever(old, rules []*entry.Rule) []*entry.Rule {
	hasTTL, hasCold := map[string]bool{}, map[string]bool{}
	for _, rule := range rules {
		hasTTL[rule.Prefix] = hasTTL[rule.Prefix] || rule.Expiry != nil && !rule.Disabled
		hasCold[rule.Prefix] = hasCold[rule.Prefix] || rule.ColdAfter != 0 && !rule.Disabled
	}
	rules = keepingUnsaid(old, rules)
	for i, rule := range old {
		kept := &entry.Rule{Bucket: rule.Bucket, Prefix: rule.Prefix, Name: rule.Name}
		if rule.TTL() == entry.Never && !hasTTL[rule.Prefix] {
			kept.Expiry = rule.Expiry
		}
		if rule.ColdAfter == entry.Never && !hasCold[rule.Prefix] {
			kept.ColdAfter = entry.Never
		}
		if !rule.Disabled && (kept.Expiry != nil || kept.ColdAfter != 0) {
			rules = slices.Insert(rules, min(i, len(rules)), kept)
		}
	}
	return rules
}

// keepingUnsaid returns a copy of some rules with the old ones' indexes and retentions, which a lifecycle cannot say.
func keepingUnsaid(old, rules []*entry.Rule) []*entry.Rule {
	rules = slices.Clone(rules)
	for i, rule := range old {
		if rule.Index == nil && rule.Retention == 0 {
			continue
		}
		heir := slices.IndexFunc(rules, func(r *entry.Rule) bool {
			return r.Prefix == rule.Prefix && r.Name == rule.Name && r.Disabled == rule.Disabled && r.Index == nil && r.Retention == 0
		})
		if heir < 0 {
			heir = min(i, len(rules))
			rules = slices.Insert(rules, heir, &entry.Rule{Bucket: rule.Bucket, Prefix: rule.Prefix, Name: rule.Name, Disabled: rule.Disabled})
		}
		rules[heir] = rules[heir].CloneVT()
		rules[heir].Index, rules[heir].Retention = rule.Index, rule.Retention
	}
	return rules
}
