package buckets

import (
	"context"
	"fmt"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

const maxRuleNameBytes = 255

// Rules returns a bucket's rules, which the caller must not change.
func (s *Service) Rules(ctx context.Context, bucket string) ([]*entry.Rule, error) {
	current, err := files.RosterWith(ctx, s.meta, bucket)
	return current.GetRuleSet().In(bucket), err
}

// RulesBytes is about the memory of some rules and of a document that is made of them, in
// which a byte of a name or a prefix may be escaped as six.
func RulesBytes(rules []*entry.Rule) (bytes int64) {
	for _, rule := range rules {
		bytes += int64(768 + 8*(len(rule.Name)+len(rule.Prefix)))
	}
	return bytes
}

// announceRules hands the rules to every shard. One that this misses gets them from its reclaimer.
func (s *Service) announceRules(ctx context.Context, current *roster.Roster) error {
	if current.RuleSet == nil {
		return nil
	}
	adopt := &catalog.Command{Kind: &catalog.Command_AdoptRules{AdoptRules: current.RuleSet}}
	if err := s.meta.DoEverywhere(ctx, adopt); err != nil {
		return fmt.Errorf("%w: %s", files.ErrUncertain, err.Error())
	}
	return nil
}

var errManyRules = fmt.Errorf("%w: all buckets together have at most %d rules", files.ErrInvalid, entry.MaxRules)

// checkRules returns files.ErrInvalid for rules that no bucket can have.
func checkRules(rules []*entry.Rule) error {
	if len(rules) > entry.MaxRules {
		return errManyRules
	}
	for i, rule := range rules {
		ttl := rule.Expiry.GetTtl()
		var flaw string
		switch {
		case len(rule.Prefix) > files.MaxKeyBytes || len(rule.Name) > maxRuleNameBytes || !utf8.ValidString(rule.Prefix) || !utf8.ValidString(rule.Name):
			flaw = fmt.Sprintf("a prefix is at most %d bytes of UTF-8, and a name at most %d", files.MaxKeyBytes, maxRuleNameBytes)
		case rule.Expiry == nil && rule.ColdAfter == 0 && rule.AbortAfter == 0:
			flaw = "it needs a TTL, or a time after which files go cold or uploads are aborted"
		case rule.Expiry != nil && (ttl <= 0 || rule.Expiry.At != 0), min(rule.ColdAfter, rule.AbortAfter) < 0, max(ttl, rule.ColdAfter, rule.AbortAfter) > int64(entry.MaxTTL):
			flaw = "its times must be spans of more than zero, up to a hundred years"
		default:
			continue
		}
		return fmt.Errorf("%w: rule %d: %s", files.ErrInvalid, i+1, flaw)
	}
	return nil
}
