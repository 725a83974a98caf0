package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// A round of the scrub leaves the slabs that are made during it to the next. A busy
// shard makes them faster than they are read, so the old ones would never be read again.

func (t *slabTable) scrubbedTo(slab uint64) {
	if t.summary.ScrubbedTo == 0 {
		t.summary.ScrubEnd = entry.NewID(t.Shard, t.summary.Ids)
	}
	t.summary.ScrubbedTo = slab
}

// unscrubbed returns the next slabs of the round, and none at its end.
func (t *slabTable) unscrubbed() *Answer {
	slabs := t.page(slabSpace, &Page{After: t.summary.ScrubbedTo}).Slabs
	if t.summary.ScrubbedTo != 0 {
		slabs = slices.DeleteFunc(slabs, func(slab *Slab) bool { return slab.Id > t.summary.ScrubEnd })
	}
	return &Answer{Slabs: slabs, Summary: t.summary}
}
