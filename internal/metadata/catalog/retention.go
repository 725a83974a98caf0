package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// A request reaches a file in three places, and each asks here: check for a change, freezeLink for the file that a rename
// or an upload would replace, and commit for the one that gets a name. What is not listed as harmless is refused.
// Expiry needs no check, as Entry.ExpiresAt includes the retention.
//
// The log's time is the earliest that it can be, so a retention never ends too soon.

// breaksRetention reports whether a change would do more to a retained file than let it grow.
func (s *Shard) breaksRetention(c *Change, e *entry.Entry, link *entry.Link) bool {
	if c.Verb == Verb_VERB_APPEND || !e.IsRetainedAt(s.summary.Now) {
		return false
	}
	switch c.Verb {
	case Verb_VERB_SET_TIER, Verb_VERB_SET_TAGS:
		return false
	case Verb_VERB_LINK, Verb_VERB_RENAME: // commit decides.
		return false
	case Verb_VERB_DELETE:
		return s.mustKeep(e, link)
	case Verb_VERB_OVERWRITE:
		return c.Offset != e.Size || c.Past != nil && !e.Attributes.SaysTheSame(c.newAttributes(), entry.TypeField) // The original may have got one with a client's time.
	case Verb_VERB_TRUNCATE:
		return c.Offset != e.Size || c.Past != nil || c.gapBeforeCut() != 0
	case Verb_VERB_SET_EXPIRY:
		return s.rules.expiryOf(c, c.Target.Name).Deadline(e.CreatedAt+e.CreatedDoubt, e.ModifiedAt+e.ModifiedDoubt) < e.RetainedUntil()
	case Verb_VERB_SET_ATTRIBUTES: // A field such as the encoding changes what the bytes say.
		return !e.Attributes.SaysTheSame(e.Attributes.Amended(c.Attributes))
	default:
		return true
	}
}

// mustKeep reports whether a retention forbids the loss of a link.
func (s *Shard) mustKeep(e *entry.Entry, link *entry.Link) bool {
	return e.IsRetainedAt(s.summary.Now) && slices.ContainsFunc(linksEndingWith(e, link), func(l *entry.Link) bool { return !entry.IsScratch(l.Name) })
}

// namesRetained reports whether a retention forbids a link or a rename. Only a restore or a recovery may add a name.
func (s *Shard) namesRetained(t *Transaction, c *Decide, e *entry.Entry, source *entry.Link) bool {
	return e.IsRetainedAt(s.summary.Now) && !c.Restores && !c.StandsIn || !t.KeepsSource && s.mustKeep(e, source)
}

// frozeBeforeRetention reports whether the file that a transaction would replace may have come under a retention since it was frozen.
// A rule holds once every shard has it, so this one knows of all that do.
func (s *Shard) frozeBeforeRetention(c *Decide) bool {
	return c.Replaced != nil && c.FrozenUnder < s.summary.RetainingRevision
}

// retained refuses a change of a file, and says until when.
func retained(info *Info) *Result {
	return &Result{Outcome: Outcome_OUTCOME_RETAINED, Info: &Info{RetainedUntil: info.RetainedUntil}}
}

// recordRetentions has the files that exist come under the retentions of a change of rules (rulechanges.go).
func (t *ruleTable) recordRetentions(before []*entry.Rule, change *entry.RuleChange) {
	changes := entry.RetentionChanges(before, change)
	for _, c := range changes {
		c.TakenAt = t.summary.Now
	}
	if t.record(changes); len(changes) > 0 && t.summary.RuleWalk != nil {
		t.summary.RuleWalk.LastRetention = t.summary.RuleChanges
	}
}

// noteRetaining counts a retention even if this shard has had it all along. It may have skipped a revision without it, which another has.
func (t *ruleTable) noteRetaining(change *entry.RuleChange) {
	if slices.ContainsFunc(change.Rules, func(r *entry.Rule) bool { return r.Retention != 0 }) {
		t.summary.RetainingRevision = change.Revision
	}
}

// pendingRetentions are the recorded retentions that a file has yet to come under, oldest first.
type pendingRetentions []pendingChange

func (t *ruleTable) pendingRetentions(e *entry.Entry) pendingRetentions {
	if e.FollowedChange >= t.summary.RuleWalk.LastRetention {
		return nil
	}
	return t.pendingChanges(e.RetentionNames(), e.FollowedChange)
}

// followThrough applies those up to a number, and reports whether any has concerned the file.
func (p *pendingRetentions) followThrough(e *entry.Entry, number uint64) (concerned bool) {
	for ; len(*p) > 0 && (*p)[0].Number <= number; *p = (*p)[1:] {
		concerned = e.FollowRetention((*p)[0].LifetimeChange) || concerned
	}
	return concerned
}
