package repair

import (
	"maps"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// rackBound returns the slabs that would be lost with one rack. With fewer than three racks,
// nothing is promised to outlive one.
func rackBound(current *roster.Roster, slabs []*catalog.Slab) (bound []*catalog.Slab) {
	stores := slices.DeleteFunc(current.WithRole(config.Store), func(n *roster.Node) bool { return !n.InService() })
	if roster.Racks(stores) < placement.Copies {
		return nil
	}
	inRack := map[string]int{}
	for _, slab := range slabs {
		clear(inRack)
		most := 0
		for _, held := range slab.Copies {
			if node := current.Node(held.Store); node != nil { // Removed stores are in no rack.
				inRack[node.Rack]++
				most = max(most, inRack[node.Rack])
			}
		}
		if slab.Final() && most > slab.Code.FailuresTolerated() {
			bound = append(bound, slab)
		}
	}
	return bound
}

// rackCounts holds how many such slabs each stretch of the rack scan has found, by the
// slab after which the stretch begins. A count stands until the next round comes by.
type rackCounts map[uint64]int64

// record takes the count of a stretch, which ends at zero if it is the last, and returns the sum of all.
func (c rackCounts) record(after, to uint64, count int64) (sum int64) {
	maps.DeleteFunc(c, func(start uint64, _ int64) bool { return start >= after && (to == 0 || start < to) })
	c[after] = count
	for _, count := range c {
		sum += count
	}
	return sum
}
