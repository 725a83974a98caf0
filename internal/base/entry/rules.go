package entry

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// MaxRules bounds the rules of all buckets together, which are sent whole. The roster keeps a few more in reserve.
const MaxRules = 1000

// Permanent asks for no expiry, whatever a rule or a wider rule says. A request with a nil expiry
// gets the rule's instead.
func Permanent() *Expiry { return &Expiry{At: Never} }

// In returns a bucket's rules, in the order in which they were given.
func (s *RuleSet) In(bucket string) []*Rule {
	from, to := s.span(bucket)
	return s.GetRules()[from:to:to]
}

func (s *RuleSet) span(bucket string) (from, to int) {
	rules := s.GetRules()
	from = sort.Search(len(rules), func(i int) bool { return rules[i].Bucket >= bucket })
	to = sort.Search(len(rules), func(i int) bool { return rules[i].Bucket > bucket })
	return from, to
}

// ETagOfRules names a bucket's rules by what they say, so that a change in another bucket leaves it as it is.
func ETagOfRules(rules []*Rule) string {
	encoded, _ := (&RuleSet{Rules: rules}).MarshalVT() // It cannot fail.
	sum := sha256.Sum256(encoded)
	return fmt.Sprintf(`"%x"`, sum[:16])
}

// With returns the next revision, in which a bucket has these rules.
func (s *RuleSet) With(bucket string, rules []*Rule) *RuleSet {
	from, to := s.span(bucket)
	return &RuleSet{Revision: s.GetRevision() + 1, Rules: slices.Concat(s.GetRules()[:from], rules, s.GetRules()[to:]), Settings: s.GetSettings(), Audit: s.GetAudit()}
}

// DefaultExpiry is the expiry of a file that is made under a name and asks for none.
func (s *RuleSet) DefaultExpiry(name string) *Expiry {
	if IsUpload(name) {
		name, _ = CutUploadID(name)
		return uploadExpiry(s.AbortRule(strings.TrimPrefix(name, UploadMark)))
	}
	return s.ExpiryRule(name).GetExpiry().forFile()
}

// ExpiryRule returns the rule that decides the lifetime of a file with this name, or nil.
func (s *RuleSet) ExpiryRule(name string) *Rule { return s.deciding(name, (*Rule).TTL) }

// AbortRule returns the rule that decides how long an upload to this name may take, or nil.
func (s *RuleSet) AbortRule(name string) *Rule { return s.deciding(name, (*Rule).GetAbortAfter) }

// TTL is how long the rule lets files live: Never if they are permanent, and zero if it leaves that to others.
func (r *Rule) TTL() int64 { return max(r.Expiry.GetTtl(), r.Expiry.GetAt()) }

// ColdAfter is how long a file of this name stays hot without a write, or Never.
func (s *RuleSet) ColdAfter(name string) int64 {
	if rule := s.deciding(name, (*Rule).GetColdAfter); rule != nil {
		return rule.ColdAfter
	}
	return Never
}

// IndexRule returns the rule that decides whether a file of this name has its lines indexed, or nil.
func (s *RuleSet) IndexRule(name string) *Rule {
	return s.deciding(name, func(r *Rule) int64 {
		switch {
		case r.Index == nil:
			return 0
		case *r.Index:
			return 1
		}
		return 2
	})
}

// Indexes reports whether repacks index a file's lines. One name that asks for it is enough.
func (s *RuleSet) Indexes(e *Entry, version uint32) bool {
	declined := false
	return slices.ContainsFunc(e.Links, func(link *Link) bool {
		if !e.Governs(link, version) {
			return false
		}
		rule := s.IndexRule(link.Name)
		declined = rule != nil
		return rule.GetIndex() || rule == nil && e.Ingested
	}) || e.Ingested && !declined
}

// uploadExpiry is when an upload is taken to be abandoned, under a rule or under none.
func uploadExpiry(rule *Rule) *Expiry {
	if rule != nil {
		return &Expiry{Ttl: rule.AbortAfter}
	}
	return &Expiry{Ttl: int64(abandonedAfter), Anchor: Anchor_ANCHOR_MODIFIED}
}

// TransitionsAt is when the rule of one of a file's names makes it cold, or Never.
func (s *RuleSet) TransitionsAt(e *Entry, version uint32) int64 {
	after := Never
	for _, link := range e.Links {
		if e.Governs(link, version) {
			after = min(after, s.ColdAfter(link.Name))
		}
	}
	return later(max(e.ModifiedAt, e.TierSetAt), after)
}

// deciding returns the rule with the longest prefix among those that match a name
// and have a setting. Of equals, the one with the shortest time decides.
func (s *RuleSet) deciding(name string, setting func(*Rule) int64) (best *Rule) {
	bucket, key, _ := strings.Cut(name, "/")
	for _, rule := range s.In(bucket) {
		if strings.HasPrefix(key, rule.Prefix) && rule.beats(best, setting) {
			best = rule
		}
	}
	return best
}

// beats compares two rules that match one name. The other may be nil.
func (r *Rule) beats(other *Rule, setting func(*Rule) int64) bool {
	return setting(r) > 0 && !r.Disabled &&
		(other == nil || len(r.Prefix) > len(other.Prefix) || r.Prefix == other.Prefix && setting(r) < setting(other))
}
