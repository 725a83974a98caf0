package entry

import (
	"cmp"

	"fernhill.example/quarry/internal/base/protocol"
)

// Restore gives a file that has just been put the dates that it had elsewhere, so that its life does not start anew.
// No date is later than now. If rules gave the expiry, a rule here that is longer, or the lack of one, counts too.
func (e *Entry) Restore(past *Past, name string, rules *RuleSet, now int64, version uint32) {
	e.CreatedAt, e.CreatedDoubt, e.ModifiedAt, e.ModifiedDoubt = min(past.CreatedAt, now), 0, min(past.ModifiedAt, now), 0
	e.LastNamedAt, e.TierSetAt, e.Ingested = min(past.LastNamedAt, now), min(past.TierSetAt, now), past.Ingested
	e.CopyOf = past.CopyOf
	for _, link := range e.Links {
		link.NamedAt, link.Guest = 0, past.Guest
	}
	if past.Ruled {
		ruledAs := cmp.Or(past.RuledAs, name)
		e.ExpirySource, e.RuledAs, e.SlidesAs = ExpirySource_EXPIRY_SOURCE_RULES, past.RuledAs, past.SlidesAs
		if version >= protocol.Safeguards {
			e.outliveChangedRule(rules)
		}
		e.lengthen(ruledAs, rules.DefaultExpiry(ruledAs), version)
		if past.SlidesAs != "" {
			e.lengthen(past.SlidesAs, rules.DefaultExpiry(past.SlidesAs), version)
		}
	}
}

// Past is the reverse of Restore.
func (e *Entry) Past(rules *RuleSet) *Past {
	settled := &Entry{Links: e.Links, Expiry: e.Expiry, ExpirySource: e.ExpirySource, RuledAs: e.RuledAs}
	settled.Settle(rules.DefaultExpiry)
	past := &Past{
		CreatedAt: e.CreatedAt, ModifiedAt: e.ModifiedAt, LastNamedAt: e.LastNamedAt, TierSetAt: e.TierSetAt, Ingested: e.Ingested,
		Ruled: settled.ExpirySource == ExpirySource_EXPIRY_SOURCE_RULES, RuledAs: settled.RuledAs, SlidesAs: e.SlidesAs, Guest: e.Bucket() == "",
	}
	for _, link := range e.Links {
		past.LastNamedAt = max(past.LastNamedAt, link.NamedAt)
	}
	return past
}
