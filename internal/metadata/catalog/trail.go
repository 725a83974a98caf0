package catalog

import "fernhill.example/quarry/internal/base/entry"

// While the cluster keeps an audit trail, the shard decides which changes need a line in it. It refuses such a change
// until its gateway says that the line is durable. So no gateway need know that the trail is on, or whether a name is taken.
// This refusal comes after all that are final, so that a request which would fail anyway costs no line.

// checkTrail returns nil if a change may go on. The link is nil if there is no such file.
func (s *Shard) checkTrail(c *Change, e *entry.Entry, link *entry.Link) *Result {
	if !s.rules.current().Audit.Lacks(c.AuditedSince) || !c.needsLine(link) && !s.retypes(c, e) {
		return nil
	}
	s.receipts.issueRefusal(c, Outcome_OUTCOME_UNAUDITED)
	return s.unaudited(link)
}

// intrudesOn keeps keys from forging lines, and from giving a file of the trail another name by which they could.
func (c *Change) intrudesOn(trail *entry.AuditTrail) bool {
	return trail != nil && !c.MayTouchTrail && (trail.Has(c.Target.Name) || trail.Has(c.Destination))
}

// writesTrail exempts an append from its bucket's quota. Otherwise whoever fills that bucket could stop all changes in the cluster.
func (c *Change) writesTrail() bool { return c.MayTouchTrail && c.Verb == Verb_VERB_APPEND }

// needsLine is true of a verb that it does not know.
func (c *Change) needsLine(link *entry.Link) bool {
	if entry.IsUpload(c.Target.Name) {
		return false // Only the decision can tell whether its completion replaces a file.
	}
	switch c.Verb {
	case Verb_VERB_APPEND, Verb_VERB_SET_TIER, Verb_VERB_SET_TAGS:
		return false
	case Verb_VERB_PUT:
		return link != nil || c.Past != nil // An import gives a file dates of its sender's choice.
	case Verb_VERB_SET_ATTRIBUTES:
		return len(c.Fields) == 0 // It is S3's copy onto the object itself.
	default:
		return true
	}
}

// decisionLacksLine also stops a transaction that began before the trail did.
func (s *Shard) decisionLacksLine(c *Decide) bool {
	createsFile := c.Assembly != nil && c.Replaced == nil
	return s.rules.current().Audit.Lacks(c.AuditedSince) && !createsFile
}

func (s *Shard) unaudited(link *entry.Link) *Result {
	return &Result{Outcome: Outcome_OUTCOME_UNAUDITED, Audit: s.rules.current().Audit, AuditedName: link.GetName()}
}
