package entry

import (
	"cmp"
	"slices"
)

// Restore gives a file that has just been put the dates that it had elsewhere, so that its life does not start anew.
// No date is later than now. If rules gave the expiry, a rule here that is longer, or the lack of one, counts too.
func (e *Entry) Restore(past *Past, name string, rules *RuleSet, now int64, version uint32) {
	e.CreatedAt, e.CreatedDoubt, e.ModifiedAt, e.ModifiedDoubt = min(past.CreatedAt, now), past.CreatedDoubt, min(past.ModifiedAt, now), past.ModifiedDoubt
	e.LastNamedAt, e.TierSetAt, e.Ingested = min(past.LastNamedAt, now), min(past.TierSetAt, now), past.Ingested
	e.CopyOf, e.TrashAs, e.TrashAsGuest, e.RulingPresumed = past.CopyOf, past.TrashAs, past.TrashAsGuest, past.RulingPresumed
	if e.TrashAs != "" {
		e.TrashAsOf = rules.GetRevision()
	}
	for _, link := range e.Links {
		link.NamedAt, link.Guest, link.Ruling = 0, past.Guest, past.Guest && slices.Contains(past.RulingNames, name)
	}
	if e.Retention = past.Retention; !e.IsFreeMarker(version) && e.Governs(e.Links[0], version) {
		e.Retention = max(e.Retention, rules.RetentionOf(name))
	}
	if past.Ruled {
		ruledAs := cmp.Or(past.RuledAs, name)
		e.ExpirySource, e.RuledAs, e.SlidesAs = ExpirySource_EXPIRY_SOURCE_RULES, past.RuledAs, past.SlidesAs
		e.lengthen(ruledAs, rules.DefaultExpiry(ruledAs), version)
		if past.SlidesAs != "" {
			e.lengthen(past.SlidesAs, rules.DefaultExpiry(past.SlidesAs), version)
		}
		e.comeUnder(past.RulingNames, rules, version) // It must not count as expired before it has those links.
	}
}

// Past is the reverse of Restore.
func (e *Entry) Past(rules *RuleSet) *Past {
	settled := &Entry{Links: e.Links, Expiry: e.Expiry, ExpirySource: e.ExpirySource, RuledAs: e.RuledAs}
	settled.Settle(rules.DefaultExpiry)
	past := &Past{
		CreatedAt: e.CreatedAt, ModifiedAt: e.ModifiedAt, LastNamedAt: e.LastNamedAt, TierSetAt: e.TierSetAt, Ingested: e.Ingested,
		Ruled: settled.ExpirySource == ExpirySource_EXPIRY_SOURCE_RULES, RuledAs: settled.RuledAs, SlidesAs: e.SlidesAs, Guest: e.Bucket() == "",
		CreatedDoubt: e.CreatedDoubt, ModifiedDoubt: e.ModifiedDoubt, Retention: e.Retention,
	}
	if rules.FormerTrashFor(e) > 0 {
		past.TrashAs, past.TrashAsGuest = e.TrashAs, e.HasTrashAsGuest()
	}
	for _, link := range e.Links {
		past.LastNamedAt = max(past.LastNamedAt, link.NamedAt)
		if link.Guest && link.Ruling {
			past.RulingNames, past.RulingPresumed = append(past.RulingNames, link.Name), e.RulingPresumed
		}
	}
	return past
}
