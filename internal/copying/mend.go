package copying

import (
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// SkipsMending reports whether files that are copied between clusters of these versions miss the upgrade that would have mended them.
func SkipsMending(source, target uint32) bool {
	return source < protocol.Safeguards && target >= protocol.Safeguards
}

// Mended returns the description that an upgrade of the source, which has these rules, would have left (see [entry.Entry.Mend]).
// All guest names count as plain links, as no description shows which of them were renamed.
func Mended(d client.Description, rules *entry.RuleSet) client.Description {
	life := &d.Lifetime
	if d.TrashAs != "" || life.SlidesAs != "" || len(d.RulingNames) > 0 { // The source has been upgraded meanwhile.
		return d
	}
	// Any name may have come by a rename, so no link has the file's id as its generation.
	e := &entry.Entry{Id: 1, RuledAs: life.RuledAs, Ingested: life.Ingested}
	for i, name := range d.AllNames() {
		e.Links = append(e.Links, &entry.Link{Name: name, Guest: i >= len(d.Names)})
	}
	expiresByRule := life.Ruled && life.TTL != 0
	if expiresByRule {
		e.Expiry, e.ExpirySource = &entry.Expiry{Ttl: int64(life.TTL), LeastLife: int64(life.LeastLife)}, entry.ExpirySource_EXPIRY_SOURCE_RULES
		if life.Slides {
			e.Expiry.Anchor = entry.Anchor_ANCHOR_MODIFIED
		}
	}
	if e.Mend(rules) && expiresByRule {
		life.TTL, life.LeastLife, life.Slides = time.Duration(e.Expiry.GetTtl()), time.Duration(e.Expiry.GetLeastLife()), e.Expiry.Slides()
		life.RuledAs, life.SlidesAs = e.RuledAs, e.SlidesAs
	}
	d.TrashAs = e.TrashAs
	return d
}
