package audit

import (
	"encoding/json"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/problem"
)

// Detail is a value as JSON.
type Detail string

// MarshalJSON returns it as it is.
func (d Detail) MarshalJSON() ([]byte, error) { return []byte(d), nil }

// UnmarshalJSON keeps it as it is.
func (d *Detail) UnmarshalJSON(text []byte) error {
	*d = Detail(text)
	return nil
}

// Describe adds what the request asks for to its further lines. A long value becomes a string with its beginning.
func (r *Request) Describe(detail any) {
	if r == nil {
		return
	}
	text, _ := json.Marshal(detail) // What cannot be encoded is left out.
	cut := len(text) > maxDetailBytes
	if cut {
		text, _ = json.Marshal(problem.Shorten(string(text), maxDetailBytes))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.line.Detail, r.detailCut = Detail(text), cut
}

// DescribeRules follows Describe for a request that sets all rules of a bucket. If those were too long, it tells only what changes.
func (r *Request) DescribeRules(bucket string, rules []*entry.Rule, settings *entry.BucketSettings) {
	if r == nil || !r.detailCut || rules == nil {
		return
	}
	present, asked := r.trail.Meta.Roster().RuleSet.In(bucket), (&entry.RuleSet{Rules: rules}).CloneVT().Rules
	for _, rule := range asked {
		rule.Bucket = bucket
	}
	r.Describe(struct {
		Added    []*entry.Rule         `json:"rules_added,omitempty"`
		Removed  []*entry.Rule         `json:"rules_removed,omitempty"`
		Settings *entry.BucketSettings `json:"settings,omitempty"`
	}{without(asked, present), without(present, asked), settings})
}

func without(rules, others []*entry.Rule) []*entry.Rule {
	return slices.DeleteFunc(slices.Clone(rules), func(rule *entry.Rule) bool { return slices.ContainsFunc(others, rule.EqualVT) })
}
