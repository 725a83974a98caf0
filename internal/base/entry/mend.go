package entry

import (
	"slices"

	"fernhill.example/quarry/internal/base/protocol"
)

// Before protocol.Safeguards, two kinds of rename left a file without a rule that should keep it.
//
// One into another bucket left a linked file's new name without a say. Its link shows that it was renamed, but not
// whether it was a guest already. So it gets a say that can keep the file, and cannot end it.
//
// One between rules of different anchors left an expiry of two parts, and the name of only one. As nothing
// tells the other, such a file follows each rule that may have been it, until its life starts anew.
// An ingest merged the two parts, so that only the rules hint at such a file.
//
// Nor did a file with only guests left record its bucket, whose trash should take it.

// HasLostRule reports whether the file is of the second kind. Later versions name both rules, even if they are one.
func (e *Entry) HasLostRule() bool {
	return e.ExpirySource == ExpirySource_EXPIRY_SOURCE_RULES && e.Expiry.GetLeastLife() != 0 && e.RuledAs != "" && e.SlidesAs == ""
}

func (l *Link) wasRenamedWithoutSay() bool {
	return !l.HasSay() && l.Origin != l.Generation && l.Generation != TrashGeneration
}

// Mend is for an entry that an earlier version has left, and reports whether that may have changed.
// It takes the rules that the file's shard had when it adopted protocol.Safeguards.
func (e *Entry) Mend(rules *RuleSet) bool {
	trash, life := e.mendTrash(rules), e.mendLife(rules)
	return trash || life
}

func (e *Entry) mendTrash(rules *RuleSet) bool {
	if e.Bucket() != "" || e.Trashed != nil || rules.longestTrashAsOf(rules.Revision) == 0 {
		return false
	}
	e.TrashAs, e.TrashAsOf = UnknownName, rules.Revision
	return true
}

func (e *Entry) mendLife(rules *RuleSet) bool {
	switch {
	case e.ExpirySource == ExpirySource_EXPIRY_SOURCE_UNSETTLED: // A rename settles that.
		return false
	case e.Expiry == nil && !slices.ContainsFunc(e.Links, (*Link).HasSay): // No rule can end it.
		return false
	}
	for _, link := range e.Links {
		if link.wasRenamedWithoutSay() {
			link.Ruling, e.RulingPresumed = true, true
		}
	}
	switch {
	case e.HasLostRule():
		e.outliveChangedRule(rules, e.Expiry.parts())
	case e.mayHaveMergedParts(rules):
		e.outliveMergedRule(rules)
	case !e.RulingPresumed:
		return false
	}
	e.ComeUnder(rules, protocol.Safeguards)
	return true
}

// hasOnlyPresumedSays reports whether all of the file's names may be mere guests, whose buckets must not shorten its life.
func (e *Entry) hasOnlyPresumedSays() bool { return e.RulingPresumed && e.Bucket() == "" }

// outliveChangedRule makes a file permanent if its lost rule may have been removed, or lengthened by any amount.
func (e *Entry) outliveChangedRule(rules *RuleSet, parts []*Expiry) {
	if slices.ContainsFunc(parts, rules.lacksSpan) {
		e.SetExpiry(nil, ExpirySource_EXPIRY_SOURCE_RULES)
	}
}

func (s *RuleSet) lacksSpan(part *Expiry) bool {
	return !slices.ContainsFunc(s.GetRules(), func(r *Rule) bool { return !r.Disabled && part.isSpanOf(r.Expiry) })
}

// mayHaveMergedParts reports whether an ingest may hide a lost rule. Of the two parts it has kept the longer, which did not slide.
// So either the known rule slides and does not account for the time to live, or a sliding rule may have come before it.
func (e *Entry) mayHaveMergedParts(rules *RuleSet) bool {
	if !e.Ingested || e.ExpirySource != ExpirySource_EXPIRY_SOURCE_RULES || !e.Expiry.Slides() || e.RuledAs == "" {
		return false
	}
	if known := rules.DefaultExpiry(e.RuledAs); known.Slides() {
		return known.Ttl < e.Expiry.Ttl
	}
	slides := func(r *Rule) bool { return r.Expiry.Slides() }
	// A rename that does not lengthen a life, such as a rotation, leaves the former name there.
	cameLater := func(l *Link) bool { return l.Name == e.RuledAs && l.HasSay() && l.Generation != e.Id }
	return slices.ContainsFunc(e.Links, cameLater) && slices.ContainsFunc(rules.In(BucketOf(e.RuledAs)), slides)
}

// outliveMergedRule has such a file show its lost rule again, and makes up for what may have become of that.
func (e *Entry) outliveMergedRule(rules *RuleSet) {
	if e.Expiry = e.Expiry.inTwoParts(); rules.DefaultExpiry(e.RuledAs).Slides() {
		e.outliveChangedRule(rules, []*Expiry{{Ttl: e.Expiry.Ttl}})
		return
	}
	for _, rule := range rules.In(BucketOf(e.RuledAs)) {
		if rule.Expiry.Slides() {
			name := rule.Bucket + "/" + rule.Prefix
			e.lengthen(name, rules.DefaultExpiry(name), protocol.Safeguards)
		}
	}
}

// MayHaveLost reports whether a change may be one of the file's lost rule: it concerns
// a TTL in one of the file's buckets, or elsewhere one that may have been a part of its expiry before it was shortened.
func (e *Entry) MayHaveLost(c *LifetimeChange) bool {
	if !e.HasLostRule() || c.GetVersion() < protocol.Safeguards || c.Before.GetTtl() == 0 || IsUpload(c.Prefix) {
		return false
	}
	inItsBucket := func(name string) bool { return BucketOf(name) == BucketOf(c.Prefix) }
	return slices.ContainsFunc(append(e.ownNames(), e.RuledAs), inItsBucket) || slices.ContainsFunc(e.Expiry.parts(), c.Before.fitsInto)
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

func (x *Expiry) fitsInto(other *Expiry) bool {
	return x.Ttl <= other.Ttl && x.Slides() == other.Slides()
}
