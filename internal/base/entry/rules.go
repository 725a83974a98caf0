package entry

import (
	"slices"
	"sort"
	"strings"
)

// MaxRules bounds the rules of all buckets together, which are sent whole.
const MaxRules = 1000

// Permanent asks for no expiry, whatever a rule says. To ask for nothing is to
// take the rule's.
func Permanent() *Expiry { return &Expiry{At: Never} }

// In returns a bucket's rules, in the order in which they were given.
func (b *Rulebook) In(bucket string) []*Rule {
	from, to := b.span(bucket)
	return b.GetRules()[from:to:to]
}

func (b *Rulebook) span(bucket string) (from, to int) {
	rules := b.GetRules()
	from = sort.Search(len(rules), func(i int) bool { return rules[i].Bucket >= bucket })
	to = sort.Search(len(rules), func(i int) bool { return rules[i].Bucket > bucket })
	return from, to
}

// With returns the next revision, in which a bucket has these rules.
func (b *Rulebook) With(bucket string, rules []*Rule) *Rulebook {
	from, to := b.span(bucket)
	return &Rulebook{Revision: b.GetRevision() + 1, Rules: slices.Concat(b.GetRules()[:from], rules, b.GetRules()[to:])}
}

// DefaultExpiry is the expiry of a file that is made under a name and asks for none.
func (b *Rulebook) DefaultExpiry(name string) *Expiry {
	if IsUpload(name) {
		return b.uploadExpiry(name)
	}
	return b.deciding(name, func(r *Rule) int64 { return r.Expiry.GetTtl() }).GetExpiry().CloneVT()
}

// ColdAfter is how long a file of this name stays hot without a write, or Never.
func (b *Rulebook) ColdAfter(name string) int64 {
	if rule := b.deciding(name, (*Rule).GetColdAfter); rule != nil {
		return rule.ColdAfter
	}
	return Never
}

// uploadExpiry is when an upload is taken to be abandoned.
func (b *Rulebook) uploadExpiry(upload string) *Expiry {
	name, _ := CutUploadID(upload)
	if rule := b.deciding(strings.TrimPrefix(name, UploadMark), (*Rule).GetAbortAfter); rule != nil {
		return &Expiry{Ttl: rule.AbortAfter}
	}
	return &Expiry{Ttl: int64(abandonedAfter), Anchor: Anchor_ANCHOR_MODIFIED}
}

// CoolsAt is when the rule of one of a file's names makes it cold, or Never.
func (b *Rulebook) CoolsAt(e *Entry) int64 {
	after := Never
	for _, link := range e.Links {
		after = min(after, b.ColdAfter(link.Name))
	}
	return later(max(e.ModifiedAt, e.WarmedAt), after)
}

// deciding returns the rule with the longest prefix among those that match a name
// and have a setting. Of equals, the one with the shortest time decides.
func (b *Rulebook) deciding(name string, setting func(*Rule) int64) (best *Rule) {
	bucket, key, _ := strings.Cut(name, "/")
	for _, rule := range b.In(bucket) {
		if setting(rule) <= 0 || !strings.HasPrefix(key, rule.Prefix) {
			continue
		}
		if best == nil || len(rule.Prefix) > len(best.Prefix) || rule.Prefix == best.Prefix && setting(rule) < setting(best) {
			best = rule
		}
	}
	return best
}
