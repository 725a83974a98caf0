package catalog

import (
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
)

func (t *holdTable) byIDs(ids []uint64) *Answer {
	a, leases := &Answer{}, t.leases.all()
	for _, id := range ids {
		if hold := t.get(id); hold != nil {
			t.describe(a, hold, leases)
		}
	}
	return a
}

// audit counts from the extents themselves, trusting no hold's sums.
func (v *View) audit(q *Audit) *Answer {
	if q.GetWithOwners() {
		return v.owners(q)
	}
	a, uses := &Answer{Summary: v.summary}, map[uint64]*Use{}
	v.walkExtents(q, a, func(e *entry.Entry, x *entry.Extent) {
		use := uses[x.Chunk.Slab]
		if use == nil {
			use = &Use{Slab: x.Chunk.Slab}
			uses[use.Slab] = use
			a.Uses = append(a.Uses, use)
		}
		if _, wanted := slices.BinarySearch(q.GetSlabs(), use.Slab); wanted {
			a.Extents = append(a.Extents, x.CloneVT())
		}
		use.Extents++
		use.Bytes += x.Length
		if v.heldFor(e, v.holds.get(use.Slab)) < e.ExpiresAt() {
			use.ShortLived++
		}
	})
	return a
}

// mostOwnersNameBytes bounds an answer, as each file may have hundreds of long names.
const mostOwnersNameBytes = 1 << 20

// owners returns the files in a page that have extents in some slabs.
func (v *View) owners(q *Audit) *Answer {
	a, nameBytes := &Answer{}, 0
	var last *Owner
	v.walkExtents(q, a, func(e *entry.Entry, x *entry.Extent) {
		if _, wanted := slices.BinarySearch(q.Slabs, x.Chunk.Slab); !wanted {
			return
		}
		if last.GetFile() != e.Id {
			if nameBytes >= mostOwnersNameBytes {
				a.More, a.NextAudit = true, &Audit{File: e.Id}
				return
			}
			last = &Owner{File: e.Id, Trashed: e.Trashed != nil}
			for _, link := range e.Links {
				if !hasStandIn(e, link) { // Such a name may be another file's now.
					last.Names, nameBytes = append(last.Names, strings.Clone(link.Name)), nameBytes+len(link.Name)
				}
			}
			a.Owners = append(a.Owners, last)
		}
		last.Extents = append(last.Extents, x.CloneVT())
	})
	return a
}

// walkExtents visits a page of the live files' extents, and notes in the answer where the next begins.
func (v *View) walkExtents(q *Audit, a *Answer, visit func(*entry.Entry, *entry.Extent)) {
	visited := 0
	full := func(file uint64, offset int64) bool {
		if visited++; visited > MaxPage && !a.More {
			a.More, a.NextAudit = true, &Audit{File: file, Offset: offset}
		}
		return a.More
	}
	v.scanEntries(q.GetFile(), func(e *entry.Entry) bool {
		from := int64(0)
		if e.Id == q.GetFile() {
			from = q.GetOffset()
		}
		if visited > 0 && v.rules.followedEnough() {
			visited = MaxPage
		}
		if full(e.Id, from) || v.hasExpired(e) {
			return !a.More
		}
		v.pages.scanExtents(e, from, entry.MaxSize, func(x *entry.Extent) bool {
			if full(e.Id, x.Offset) {
				return false
			}
			visit(e, x)
			return true
		})
		return !a.More
	})
}
