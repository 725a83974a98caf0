package copying

import (
	"slices"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// SkipsMending reports whether files that are copied from a cluster of this version miss the upgrade that would have mended them.
func SkipsMending(source uint32) bool { return source < protocol.Safeguards }

// Mended returns the description that an upgrade of the source, which has these rules, would have left (see [entry.Entry.Mend]).
// No description shows which guest names were renamed. All count as such, so that the copy does not expire first.
func Mended(d client.Description, rules *entry.RuleSet) client.Description {
	return MendedKnowing(d, rules, d.GuestNames)
}

// MendedKnowing is [Mended] for a caller that knows which guest names were renamed.
func MendedKnowing(d client.Description, rules *entry.RuleSet, renamed []string) client.Description {
	life := &d.Lifetime
	if d.TrashAs != "" || life.SlidesAs != "" || len(d.RulingNames) > 0 { // The source has been upgraded meanwhile.
		return d
	}
	// Any name may have come by a rename, so no link has the file's id as its generation.
	e := &entry.Entry{Id: 1, RuledAs: life.RuledAs, Ingested: life.Ingested}
	for i, name := range d.AllNames() {
		link := &entry.Link{Name: name, Guest: i >= len(d.Names)}
		if slices.Contains(renamed, name) {
			link.Origin = e.Id
		}
		e.Links = append(e.Links, link)
	}
	if e.ExpirySource = entry.ExpirySource_EXPIRY_SOURCE_REQUEST; life.Ruled {
		e.ExpirySource = entry.ExpirySource_EXPIRY_SOURCE_RULES
	}
	expiresByRule := life.Ruled && life.TTL != 0
	if expiresByRule {
		e.Expiry = &entry.Expiry{Ttl: int64(life.TTL), LeastLife: int64(life.LeastLife)}
		if life.Slides {
			e.Expiry.Anchor = entry.Anchor_ANCHOR_MODIFIED
		}
	}
	if e.Mend(rules) && expiresByRule {
		life.TTL, life.LeastLife, life.Slides = time.Duration(e.Expiry.GetTtl()), time.Duration(e.Expiry.GetLeastLife()), e.Expiry.Slides()
		life.RuledAs, life.SlidesAs = e.RuledAs, e.SlidesAs
	}
	d.TrashAs, d.RulingPresumed = e.TrashAs, e.RulingPresumed
	for _, link := range e.Links {
		if link.Ruling {
			d.RulingNames = append(d.RulingNames, link.Name)
		}
	}
	return d
}
