package repair

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// mostShortRestripes is how many stripes of a shard are emptied at a time for lack of a
// store that may yet return. So an outage rewrites what it lasts for, not all cold data.
const mostShortRestripes = 64

// restripePlan finds, in one scan, the stripes for which too few stores are left. The
// repacker moves their files into a narrower code, and then the slabs are deleted.
type restripePlan struct {
	dead func(store string) bool
	// The widest codes that there are stores for: after the drains, and without the dead stores.
	afterDrains, afterLosses entry.Code
	shortLeft                int
}

// planRestripes leaves stripes short while a store is low on disk. A narrower code takes
// up to twice the room, and unlike a drain, a loss was not checked for that.
func (r *Repairer) planRestripes(current *roster.Roster, comparisons []inventory.Comparison) restripePlan {
	s := restripePlan{
		dead:        r.dead,
		afterDrains: placement.LastingCode(current, r.lost), afterLosses: placement.LastingCode(current, r.dead),
	}
	if !slices.ContainsFunc(comparisons, func(c inventory.Comparison) bool { return c.LowOnDisk }) {
		s.shortLeft = mostShortRestripes
	}
	return s
}

// byDrain takes the slabs on a draining store.
func (r *restripePlan) byDrain(slabs []*catalog.Slab) (commands []*catalog.Command) {
	for _, slab := range slabs {
		if slab.Code > r.afterDrains && slab.Final() {
			commands = append(commands, restripe(slab))
		}
	}
	return commands
}

// byLoss meets the stripes in the same order in each scan, so those that are still
// being emptied count again.
func (r *restripePlan) byLoss(slabs []checkedSlab) (commands []*catalog.Command) {
	for _, p := range slabs {
		if r.shortLeft > 0 && p.slab.Code > r.afterLosses && p.repairable() && slices.ContainsFunc(p.slab.Stores(), r.dead) {
			commands, r.shortLeft = append(commands, restripe(p.slab)), r.shortLeft-1
		}
	}
	return commands
}

func restripe(slab *catalog.Slab) *catalog.Command {
	return &catalog.Command{Kind: &catalog.Command_EvacuateSlab{EvacuateSlab: slab.Id}}
}
