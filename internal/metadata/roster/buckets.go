package roster

import (
	"errors"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
)

// CheckBucketName says why no bucket can have a name.
func CheckBucketName(bucket string) error {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_"
	if len(bucket) > 63 || strings.Trim(bucket, ".") == "" || strings.Trim(bucket, allowed) != "" {
		return errors.New("a bucket's name is 1 to 63 letters, digits, dots, hyphens and underscores")
	}
	return nil
}

// HasBucket reports whether a bucket exists.
func (r *Roster) HasBucket(name string) bool {
	_, known := slices.BinarySearch(r.Buckets, name)
	return known
}

// RulesMatch reports whether a bucket meets the condition of a PutBucket.
func (r *Roster) RulesMatch(bucket string, match []string) bool {
	return len(match) == 0 || r.HasBucket(bucket) && (slices.Contains(match, "*") || slices.Contains(match, entry.ETagOfRules(r.RuleSet.In(bucket))))
}

func (r *Roster) putBucket(command *Command) bool {
	c := command.GetPutBucket()
	i, known := slices.BinarySearch(r.Buckets, c.GetBucket())
	switch {
	case !r.RulesMatch(c.GetBucket(), c.GetMatch()), known && c.Expected == Expected_EXPECTED_ABSENT,
		!known && (c.Expected == Expected_EXPECTED_PRESENT || len(r.Buckets) >= MaxBuckets || r.LeftoversOf(c.Bucket) != nil):
		return false
	case !known:
		r.Buckets = slices.Insert(slices.Clone(r.Buckets), i, c.Bucket)
	}
	if c.Settings != nil && !r.changeSettings(command) {
		return false
	}
	before, rules := r.RuleSet.In(c.Bucket), c.Rules.GetRules()
	if c.KeepsNever {
		rules = keepingNever(before, rules)
	}
	if c.Rules == nil || len(c.Existing) == 0 && slices.EqualFunc(before, rules, (*entry.Rule).EqualVT) {
		return true
	}
	if r.RulesBacklogged(c.Bucket) {
		return false
	}
	r.setRules(command, c.Bucket, rules)
	own, all := len(rules), len(r.RuleSet.Rules)
	return own <= len(before) || all <= entry.MaxRules || own <= FewRules && all <= entry.MaxRules+spareRules
}

// Buckets that have only FewRules can share spareRules more, so that one bucket's admin cannot take all.
const FewRules, spareRules = 4, 256
