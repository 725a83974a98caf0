package repair

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// While a whole zone is away, its copies count as neither good nor lost: see journal/zones.md.
// What other stores lose meanwhile is repaired as ever, and no slab is left on a single copy.

// toSpareLastCopy returns a copy to replace if a zone has both others of a slab, or nil.
func (r *Repairer) toSpareLastCopy(p checkedSlab) *catalog.Copy {
	if p.slab.Code.Striped() || p.good != 1 || len(p.bad) > 0 {
		return nil
	}
	away := slices.DeleteFunc(slices.Clone(p.slab.Copies), func(held *catalog.Copy) bool { return !r.awaits(held.Store) || !r.overdue(held.Store) })
	if len(away) == 0 || len(away)+p.good < len(p.slab.Copies) {
		return nil
	}
	return away[0]
}

// wholeButForZones reports whether no repair will come for a slab, so that a drain must move it as it is.
func (r *Repairer) wholeButForZones(p checkedSlab) bool {
	return len(p.bad) == 0 && p.good >= len(slices.DeleteFunc(p.slab.Stores(), r.awaits))
}

// setAsideAwaiting counts the slabs that wait for a zone, and returns the others. It examines those that the zone
// leaves unreadable or with one copy.
func (s *scan) setAsideAwaiting(ctx context.Context, slabs []*catalog.Slab) (others []*catalog.Slab) {
	if !s.plan.zoneAway {
		return slabs
	}
	var endangered []*catalog.Slab
	for _, slab := range slabs {
		left := len(slices.DeleteFunc(slab.Stores(), s.awaits))
		if left == len(slab.Copies) {
			others = append(others, slab)
			continue
		}
		if s.awaiting++; left < max(slab.Code.Needed(), 2) && !s.wasExamined(slab) {
			endangered = append(endangered, slab)
		}
	}
	for slabs := range slices.Chunk(endangered, slabsAtOnce) {
		s.visit(ctx, slabs)
	}
	return others
}

// zoneCheck knows whether the rack scan has been through all slabs since the stores' zones last changed.
type zoneCheck struct {
	// zones has the zone of each store, while those span three.
	zones map[string]string
	done  bool
}

// follow reports whether slabs that suited the zones before may no longer, so that the scan must begin anew.
func (c *zoneCheck) follow(current *roster.Roster) (anew bool) {
	stores := current.WithRole(config.Store)
	if !roster.SpanZones(stores) {
		*c = zoneCheck{}
		return false
	}
	zones := map[string]string{}
	for _, n := range stores {
		before, known := c.zones[n.Name]
		zones[n.Name], anew = n.Zone, anew || known && before != n.Zone
	}
	anew = anew || c.zones == nil
	c.zones, c.done = zones, c.done && !anew
	return anew
}

func (c *zoneCheck) pending() bool { return c.zones != nil && !c.done }
