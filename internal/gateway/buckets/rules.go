package buckets

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	maxRuleNameBytes = 255
	// A change of rules waits so long for the shards to catch up with earlier ones, and asks them so often.
	backlogWait, backlogPause = 10 * time.Second, 250 * time.Millisecond
)

// Rules returns a bucket's rules, which the caller must not change.
func (s *Service) Rules(ctx context.Context, bucket string) ([]*entry.Rule, error) {
	rules, _, err := s.Describe(ctx, bucket)
	return rules, err
}

// Describe is Rules with the bucket's other settings, which are nil if it has none.
func (s *Service) Describe(ctx context.Context, bucket string) ([]*entry.Rule, *entry.BucketSettings, error) {
	current, err := files.RosterWith(ctx, s.meta, bucket)
	return current.GetRuleSet().In(bucket), current.GetRuleSet().SettingsOf(bucket), err
}

// CachedRules returns the gateway's copy of all rules, which may be a second old.
func (s *Service) CachedRules() *entry.RuleSet { return s.meta.Roster().GetRuleSet() }

// RulesBytes is about the memory of some rules and of a document that is made of them, in
// which a byte of a name or a prefix may be escaped as six.
func RulesBytes(rules []*entry.Rule) (bytes int64) {
	for _, rule := range rules {
		bytes += int64(768 + 8*(len(rule.Name)+len(rule.Prefix)))
	}
	return bytes
}

// announceRules hands the rules to every shard. One that this misses gets them before it ends any file by
// a rule, but until then it shows the old expiries, and gives them to new files. So that is no success.
func (s *Service) announceRules(ctx context.Context, current *roster.Roster) error {
	began := s.rt.Elapsed()
	_, err := s.handOver(ctx, current.RuleSet)
	// An overloaded shard answers, and only asks to be tried again.
	for errors.Is(err, meta.ErrOverloaded) && s.rt.Elapsed() < began+backlogWait && task.Sleep(ctx, s.rt, backlogPause) {
		_, err = s.handOver(ctx, current.RuleSet)
	}
	if due := began + entry.Handover; err != nil {
		task.Sleep(ctx, s.rt, max(due-s.rt.Elapsed(), 0))
		return fmt.Errorf("%w: the rules are stored, but a shard that does not answer has yet to take them: %s", files.ErrUncertain, err.Error())
	}
	return nil
}

// SpreadRules is for rules that an upgrade has changed. A shard that it misses gets them before it ends any file by a rule.
func (s *Service) SpreadRules(ctx context.Context) {
	ctx, cancel := s.rt.WithTimeout(ctx, entry.Handover)
	defer cancel()
	_, _ = s.handOver(ctx, s.meta.Roster().RuleSet)
}

// handOver gives every shard a rule set, and then has the roster forget the changes that led to it. While a shard's files
// have many changes to catch up with, it leaves them there, so that the roster soon refuses more for the same bucket.
func (s *Service) handOver(ctx context.Context, rules *entry.RuleSet) (backlog bool, err error) {
	if rules == nil {
		return false, nil
	}
	results, err := s.meta.DoEverywhere(ctx, &catalog.Command{Kind: &catalog.Command_AdoptRules{AdoptRules: rules}})
	if backlog = slices.ContainsFunc(results, (*catalog.Result).GetRulesBacklog); err == nil && !backlog && len(rules.Unannounced) > 0 {
		ctx, cancel := s.rt.WithTimeout(ctx, time.Second)
		defer cancel()
		announced := &roster.Command{Kind: &roster.Command_RulesAnnounced{RulesAnnounced: rules.Revision}}
		_, _ = s.meta.ChangeRoster(ctx, announced) // If this fails, the next change of rules makes up for it.
	}
	return backlog, err
}

// clearBacklog tries to make room in the roster for another change of rules.
func (s *Service) clearBacklog(ctx context.Context, current *roster.Roster, deadline time.Duration) error {
	if s.rt.Elapsed() > deadline {
		return fmt.Errorf("%w: the shards are still applying earlier changes of the rules", meta.ErrUnavailable)
	}
	backlog, err := s.handOver(ctx, current.RuleSet)
	if backlog {
		task.Sleep(ctx, s.rt, backlogPause)
	}
	return err
}

var errManyRules = fmt.Errorf("%w: all buckets together have at most %d rules", files.ErrInvalid, entry.MaxRules)

// checkRules returns files.ErrInvalid for rules that no bucket can have.
func checkRules(rules []*entry.Rule, existing []string) error {
	if len(rules) > entry.MaxRules {
		return errManyRules
	}
	expiring := map[string]bool{}
	for _, rule := range rules {
		expiring[rule.Prefix] = expiring[rule.Prefix] || rule.Expiry.GetTtl() > 0 && !rule.Disabled
	}
	for i, rule := range rules {
		var flaw string
		switch {
		case len(rule.Prefix) > files.MaxKeyBytes || len(rule.Name) > maxRuleNameBytes || !utf8.ValidString(rule.Prefix) || !utf8.ValidString(rule.Name):
			flaw = fmt.Sprintf("a prefix is at most %d bytes of UTF-8, and a name at most %d", files.MaxKeyBytes, maxRuleNameBytes)
		case rule.Expiry == nil && rule.ColdAfter == 0 && rule.AbortAfter == 0 && rule.Index == nil && rule.Retention == 0:
			flaw = "it needs a TTL, a retention, an index setting, or a time after which files go cold or uploads are aborted"
		case !hasSoundTimes(rule):
			flaw = "its times must be spans of more than zero, up to a hundred years"
		case rule.TTL() == entry.Never && !rule.Disabled && expiring[rule.Prefix]:
			flaw = "it says that files never expire, and another rule gives the same prefix a TTL"
		default:
			continue
		}
		return fmt.Errorf("%w: rule %d: %s", files.ErrInvalid, i+1, flaw)
	}
	if i := slices.IndexFunc(existing, func(prefix string) bool { return !expiring[prefix] }); i >= 0 {
		return fmt.Errorf("%w: the prefix %q has no TTL to apply to existing files", files.ErrInvalid, existing[i])
	}
	return nil
}

func hasSoundTimes(rule *entry.Rule) bool {
	fits := func(span int64) bool { return 0 <= span && span <= int64(entry.MaxTTL) }
	ttl := rule.Expiry.GetTtl()
	return (rule.Expiry == nil || rule.Expiry.EqualVT(entry.Permanent()) || rule.Expiry.At == 0 && ttl > 0 && fits(ttl)) &&
		(fits(rule.ColdAfter) || rule.ColdAfter == entry.Never) && fits(rule.AbortAfter) && fits(rule.Retention)
}
