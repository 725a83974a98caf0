package catalog

import (
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A request reaches a file in three places: check for a change, freezeLink for the file that a rename or an upload would
// replace, and commit for the one that gets a name. Each says what it would do as a Change, and breaksRetention judges that.
// Expiry needs no check, as Entry.ExpiresAt includes the retention.
//
// The log's time is the earliest that it can be, so a retention never ends too soon.

// retains reports whether a file can only grow. It may be nil.
func (c *core) retains(e *entry.Entry) bool {
	return e.IsRetainedAt(c.summary.Now) && !e.IsFreeMarker(c.summary.ClusterVersion)
}

// breaksRetention lists what a retained file allows, and refuses all else.
func (s *Shard) breaksRetention(c *Change, e *entry.Entry, link *entry.Link) bool {
	if c.Verb == Verb_VERB_APPEND || !s.retains(e) {
		return false
	}
	var allowed bool
	switch c.Verb {
	case Verb_VERB_SET_TIER, Verb_VERB_SET_TAGS:
		allowed = true
	case Verb_VERB_LINK:
		allowed = c.Imports
	case Verb_VERB_RENAME:
		allowed = c.Imports && losesOnlyDrafts(e, link)
	case Verb_VERB_DELETE:
		allowed = losesOnlyDrafts(e, link)
	case Verb_VERB_OVERWRITE:
		allowed = c.refills(e) || c.Offset == e.Size && (c.Past == nil || s.importOnlyAdds(c, e))
	case Verb_VERB_TRUNCATE:
		allowed = c.Offset == e.Size && c.Past == nil && c.gapBeforeCut() == 0
	case Verb_VERB_SET_EXPIRY:
		expiry := s.rules.expiryOf(c, c.Target.Name)
		allowed = expiry.Deadline(e.CreatedAt+e.CreatedDoubt, e.ModifiedAt+e.ModifiedDoubt) >= e.RetainedUntil() && s.keepsLife(e, expiry)
	case Verb_VERB_SET_ATTRIBUTES: // A field such as the encoding changes what the bytes say.
		allowed = e.Attributes.SaysTheSame(e.Attributes.Amended(c.Attributes)) && !s.retypes(c, e)
	}
	return !allowed
}

func losesOnlyDrafts(e *entry.Entry, link *entry.Link) bool {
	return !slices.ContainsFunc(linksEndingWith(e, link), func(l *entry.Link) bool { return !entry.IsScratch(l.Name) })
}

func (s *Shard) keepsLife(e *entry.Entry, expiry *entry.Expiry) bool {
	return !s.summary.Allows(protocol.ListedRetention) || e.KeepsLifeWith(expiry, e.Expiry)
}

// retypes reports whether a client's time comes with a type that would replace the file's. A mount's chmod leaves the type as it is.
func (s *Shard) retypes(c *Change, e *entry.Entry) bool {
	if c.Verb != Verb_VERB_SET_ATTRIBUTES || !s.summary.Allows(protocol.ListedRetention) {
		return false
	}
	had := e.Attributes.Field(entry.TypeField)
	return had != "" && entry.PublicType(e.Attributes.WithType(c.Fields).Field(entry.TypeField)) != entry.PublicType(had)
}

// importOnlyAdds allows a first type, which the original may have got with a client's time.
// It need not judge a missing type, or an expiry that rules have given: the file keeps its type, and the longer life.
func (s *Shard) importOnlyAdds(c *Change, e *entry.Entry) bool {
	var mayDiffer []string
	had, given := e.Attributes.Field(entry.TypeField), c.newAttributes().Field(entry.TypeField)
	if had == "" || given == "" || entry.PublicType(had) == entry.PublicType(given) || !s.summary.Allows(protocol.ListedRetention) {
		mayDiffer = []string{entry.TypeField}
	}
	return e.Attributes.SaysTheSame(c.newAttributes(), mayDiffer...) && (c.Past.Ruled || s.keepsLife(e, s.rules.expiryOf(c, c.Target.Name)))
}

// asChange is what a freeze would lead to for the frozen file: other labels, or else its replacement.
// Even a draft's name may not be replaced, as an upload could then relabel the file.
func (c *Freeze) asChange(link *entry.Link) *Change {
	if c.Relabel != nil && (!link.Guest || !c.Confined) {
		return &Change{Verb: Verb_VERB_SET_ATTRIBUTES, Attributes: c.Relabel}
	}
	return &Change{Verb: Verb_VERB_PUT}
}

// asChange is what a decision does to the transaction's file. A restore and a recovery count as imports.
func (c *Decide) asChange(t *Transaction) *Change {
	if t.KeepsSource {
		return &Change{Verb: Verb_VERB_LINK, Imports: c.Restores || c.StandsIn}
	}
	return &Change{Verb: Verb_VERB_RENAME, Imports: c.Restores || c.StandsIn}
}

// renewRetention goes before a write of so many chunks. A file that is not retained takes the rules' anew.
func (s *Shard) renewRetention(e *entry.Entry, chunks int) {
	version := s.summary.ClusterVersion
	mayHaveBeenMarker := strings.HasSuffix(e.Links[0].Name, "/") && version >= protocol.ListedRetention
	if e.Retention == 0 && !mayHaveBeenMarker { // Then no rule has one for it.
		return
	}
	if marker := e.IsFreeMarker(version); marker && chunks == 0 {
		e.Retention = 0
	} else if marker || s.summary.Now >= e.RetainedUntil() {
		e.Retention = s.rules.current().RetentionFor(e, version)
	}
}

// retainByName follows a link or a rename. A mere guest brings no retention. A rename into another bucket
// does, although older names may keep the file where it is: its sender has the right to move the file.
func (s *Shard) retainByName(t *Transaction, c *Decide, e *entry.Entry, source, link *entry.Link) {
	version := s.summary.ClusterVersion
	moves := !t.KeepsSource && !c.Restores && entry.BucketOf(source.Name) != entry.BucketOf(link.Name)
	if !e.IsFreeMarker(version) && (moves || e.Governs(link, version)) {
		e.Retention = max(e.Retention, s.rules.current().RetentionOf(link.Name))
	}
}

// followGovernors follows a change of a file's names, which may have left guests to govern it, or made them its own.
func (s *Shard) followGovernors(e *entry.Entry) {
	if len(e.Links) == 0 || !s.summary.Allows(protocol.PowerlessGuests) {
		return
	}
	version := s.summary.ClusterVersion
	if retention := s.rules.current().RetentionFor(e, version); retention > e.Retention && !e.IsFreeMarker(version) {
		e.Retention = retention
		s.coverExpiry(e)
	}
	s.rules.planTransition(e)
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
		concerned = e.FollowRetention((*p)[0].LifetimeChange, (*p)[0].names) || concerned
	}
	return concerned
}
