package catalog

import (
	"fernhill.example/quarry/internal/base/entry"
)

// scrubbedTo replays the scrub that leaders did before protocol.SelfScrub.
func (t *slabTable) scrubbedTo(slab uint64) {
	if t.summary.ScrubbedTo == 0 {
		t.summary.ScrubEnd = entry.NewID(t.Shard, t.summary.Ids)
	}
	t.summary.ScrubbedTo = slab
}
