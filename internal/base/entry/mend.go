package entry

import (
	"slices"

	"fernhill.example/quarry/internal/base/protocol"
)

// Before protocol.Safeguards, two kinds of rename left a file without a rule that should keep it.
//
// One into another bucket left a linked file's new name without a say. Its link shows that it was renamed.
//
// One between rules of different anchors left an expiry of two parts, and the name of only one. As nothing
// tells the other, such a file follows each rule that may have been it, until its life starts anew.

// HasLostRule reports whether the file is of the second kind. Later versions name both rules, even if they are one.
func (e *Entry) HasLostRule() bool {
	return e.ExpirySource == ExpirySource_EXPIRY_SOURCE_RULES && e.Expiry.GetLeastLife() != 0 && e.RuledAs != "" && e.SlidesAs == ""
}

func (l *Link) wasRenamedWithoutSay() bool {
	return !l.HasSay() && l.Origin != l.Generation && l.Generation != TrashGeneration
}

// NeedsMending is for an entry that an earlier version has left.
func (e *Entry) NeedsMending() bool {
	return e.HasLostRule() || slices.ContainsFunc(e.Links, (*Link).wasRenamedWithoutSay)
}

// Mend takes the rules that the file's shard had when it adopted protocol.Safeguards.
func (e *Entry) Mend(rules *RuleSet) {
	if e.Expiry == nil && !slices.ContainsFunc(e.Links, (*Link).HasSay) { // No rule can end it, and a say could only change that.
		return
	}
	for _, link := range e.Links {
		link.Ruling = link.Ruling || link.wasRenamedWithoutSay()
	}
	e.outliveChangedRule(rules)
	e.ComeUnder(rules, protocol.Safeguards)
}

// outliveChangedRule makes a file permanent if its lost rule may have been removed, or lengthened by any amount.
func (e *Entry) outliveChangedRule(rules *RuleSet) {
	isGone := func(part *Expiry) bool {
		return !slices.ContainsFunc(rules.GetRules(), func(r *Rule) bool { return !r.Disabled && part.isSpanOf(r.Expiry) })
	}
	if e.HasLostRule() && slices.ContainsFunc(e.Expiry.parts(), isGone) {
		e.SetExpiry(nil, ExpirySource_EXPIRY_SOURCE_RULES)
	}
}

// MayHaveLost reports whether a change may be one of the file's lost rule: it concerns
// a TTL in one of the file's buckets, or elsewhere one that is a part of its expiry.
func (e *Entry) MayHaveLost(c *LifetimeChange) bool {
	if !e.HasLostRule() || c.GetVersion() < protocol.Safeguards || c.Before.GetTtl() == 0 || IsUpload(c.Prefix) {
		return false
	}
	inItsBucket := func(name string) bool { return BucketOf(name) == BucketOf(c.Prefix) }
	return slices.ContainsFunc(append(e.ownNames(), e.RuledAs), inItsBucket) || slices.ContainsFunc(e.Expiry.parts(), c.Before.isSpanOf)
}

// inTwoParts is for a file that has lost a rule, which shows only as long as its expiry has both.
func (x *Expiry) inTwoParts() *Expiry {
	return &Expiry{Ttl: x.Ttl, Anchor: x.Anchor, LeastLife: max(x.LeastLife, x.Ttl)}
}

func (x *Expiry) parts() []*Expiry {
	return []*Expiry{{Ttl: x.LeastLife}, {Ttl: x.Ttl, Anchor: x.Anchor}}
}

func (x *Expiry) isSpanOf(other *Expiry) bool {
	return x.Ttl == other.GetTtl() && x.Slides() == other.Slides()
}
