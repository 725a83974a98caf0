package catalog

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// An upload that copies an object onto itself becomes a new entry, often in another shard. A Lifespan carries
// all that decides the object's life from the one to the other.

func (s *Shard) lifespanOf(e *entry.Entry, link *entry.Link) *Lifespan {
	l := &Lifespan{
		Expiry: e.Expiry.CloneVT(), CreatedAt: e.CreatedAt, ModifiedAt: e.ModifiedAt, NamedAt: link.NamedAt, LastNamedAt: e.LastNamedAt,
		CreatedDoubt: e.CreatedDoubt, ModifiedDoubt: e.ModifiedDoubt, Linked: len(e.Links) > 1, Guest: link.Guest,
		ExpirySource: e.ExpirySource, RuledAs: e.RuledAs, SlidesAs: e.SlidesAs, FollowedRevision: s.rules.current().Revision,
	}
	if s.summary.Allows(protocol.Safeguards) {
		l.Ingested, l.ContentVersion, l.FormerNames = e.Ingested, e.ContentVersion, e.FormerNames.CloneVT()
	}
	return l
}

// passTo leaves out the time of modification, which only a verbatim copy keeps.
func (l *Lifespan) passTo(e *entry.Entry) {
	e.CreatedAt, e.CreatedDoubt, e.Expiry, e.ExpirySource = l.CreatedAt, l.CreatedDoubt, l.Expiry, l.ExpirySource
	e.RuledAs, e.SlidesAs, e.Ingested, e.FormerNames = l.RuledAs, l.SlidesAs, l.Ingested, l.FormerNames
}
