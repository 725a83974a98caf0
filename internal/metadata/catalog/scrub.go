package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// A round of the scrub leaves the slabs that are made during it to the next. A busy
// shard makes them faster than they are read, so the old ones would never be read again.

func (s *Shard) scrubbedTo(slab uint64) {
	if s.summary.ScrubbedTo == 0 {
		s.summary.ScrubEnd = entry.NewID(s.Shard, s.summary.Ids)
	}
	s.summary.ScrubbedTo = slab
}

// unscrubbed returns the next slabs of the round, and none at its end.
func (v *View) unscrubbed() *Answer {
	slabs := v.slabPage(slabSpace, &Page{After: v.summary.ScrubbedTo}).Slabs
	if v.summary.ScrubbedTo != 0 {
		slabs = slices.DeleteFunc(slabs, func(slab *Slab) bool { return slab.Id > v.summary.ScrubEnd })
	}
	return &Answer{Slabs: slabs, Summary: v.summary}
}
