package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// These queries serve the repacks that stand in for a repair, so they are answered while repacking is paused too.

// dependentHolds returns those of a page of holds that have live bytes in a slab of another shard, or in one that is not yet sealed and fenced.
func (v *View) dependentHolds(page *Page) *Answer {
	a, seen := &Answer{}, 0
	v.r.Scan(holdSpace.key(page.GetAfter()+1), holdSpace.end(), func(key, value []byte) bool {
		id := number(key, 0)
		if entry.ShardOf(id) != v.Shard || v.r.Get(slabQueue.key(id), func([]byte) {}) {
			if hold := decode[Hold](key, value); hold.LiveBytes > 0 {
				a.Holds = append(a.Holds, hold)
			}
		}
		seen++
		a.LastId, a.More = id, seen == MaxPage
		return !a.More
	})
	return a
}

// occupants finds the files in some slabs by a walk through all files, as staged chunks have no back-references.
// The walk ends as soon as nothing lives in those slabs.
func (v *View) occupants(q *Audit) *Answer {
	a := &Answer{}
	if len(q.GetSlabs()) > MaxPage {
		return answered(Outcome_OUTCOME_MALFORMED)
	}
	if !slices.ContainsFunc(q.GetSlabs(), func(id uint64) bool { return v.holds.get(id).GetLiveBytes() > 0 }) {
		return a
	}
	var last *BackRef
	v.walkExtents(q, a, func(e *entry.Entry, x *entry.Extent) {
		if _, wanted := slices.BinarySearch(q.Slabs, x.Chunk.Slab); !wanted {
			return
		}
		if last.GetFile() != e.Id {
			last = &BackRef{File: e.Id, FileOffset: x.Offset}
			a.Residents = append(a.Residents, last)
		}
		last.Length = x.End() - last.FileOffset
	})
	return a
}
