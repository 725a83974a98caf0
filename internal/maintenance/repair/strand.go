package repair

import (
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/metadata/roster"
)

// mostShortStrands is how many stripes of a shard are emptied at a time for lack of a
// store that may yet return. So an outage rewrites what it lasts for, not all cold data.
const mostShortStrands = 64

// strands finds, in one survey, the stripes for which too few stores are left. The
// repacker moves their files into a narrower code, and then the slabs are deleted.
type strands struct {
	forsaken func(store string) bool
	// The widest codes that there are stores for: after the drains, and without the forsaken.
	afterDrains, afterLosses entry.Code
	shortLeft                int
}

// planStrands leaves stripes short while a store is cramped. A narrower code takes
// up to twice the room, and unlike a drain, a loss was not checked for that.
func (r *Repairer) planStrands(current *roster.Roster, comparisons []inventory.Comparison) strands {
	s := strands{
		forsaken:    r.forsaken,
		afterDrains: placement.LastingCode(current, r.lost), afterLosses: placement.LastingCode(current, r.forsaken),
	}
	if !slices.ContainsFunc(comparisons, func(c inventory.Comparison) bool { return c.Cramped }) {
		s.shortLeft = mostShortStrands
	}
	return s
}

// byDrain takes the slabs on a draining store.
func (s *strands) byDrain(slabs []*catalog.Slab) (commands []*catalog.Command) {
	for _, slab := range slabs {
		if slab.Code > s.afterDrains && slab.Final() {
			commands = append(commands, strand(slab))
		}
	}
	return commands
}

// byLoss meets the stripes in the same order in each survey, so those that are still
// being emptied count again.
func (s *strands) byLoss(patients []patient) (commands []*catalog.Command) {
	for _, p := range patients {
		if s.shortLeft > 0 && p.slab.Code > s.afterLosses && p.mendable() && slices.ContainsFunc(p.slab.Stores(), s.forsaken) {
			commands, s.shortLeft = append(commands, strand(p.slab)), s.shortLeft-1
		}
	}
	return commands
}

func strand(slab *catalog.Slab) *catalog.Command {
	return &catalog.Command{Kind: &catalog.Command_StrandSlab{StrandSlab: slab.Id}}
}
