package repair

import (
	"maps"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// boundSlabs returns the slabs that would be lost with one rack or one zone, and counts each kind. With fewer
// than three racks or zones, nothing is promised to outlive one.
func boundSlabs(current *roster.Roster, slabs []*catalog.Slab) (bound []*catalog.Slab, toRacks, toZones int64) {
	stores := slices.DeleteFunc(current.WithRole(config.Store), func(n *roster.Node) bool { return !n.InService() })
	if roster.Racks(stores) < domain.Enough {
		return nil, 0, 0
	}
	zoned := roster.SpanZones(stores)
	for _, slab := range slabs {
		if !slab.Final() && (!zoned || slab.State != catalog.SlabState_SLAB_STATE_OPEN) {
			continue
		}
		most := domain.Fullest(current.PathsOf(slab.Stores()))
		toRack, toZone := most[domain.Rack] > slab.Code.FailuresTolerated(), zoned && most[domain.Zone] > slab.Code.FailuresTolerated()
		if toRack && slab.Final() {
			toRacks++
		}
		if toZone { // An open slab has acknowledged bytes too, though it cannot move yet.
			toZones++
		}
		if slab.Final() && (toRack || toZone) {
			bound = append(bound, slab)
		}
	}
	return bound, toRacks, toZones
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
