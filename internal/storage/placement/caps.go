package placement

import (
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Caps returns how many of a new slab's stores may stand in one zone, and in one rack.
func Caps(current *roster.Roster, code entry.Code) domain.Counts {
	if code.Striped() {
		return stripeCaps(code, current.WithRole(config.Store))
	}
	return copyCaps(current)
}

// stripeCaps has a stripe outlive a whole rack, unless there is only one, whose loss nothing outlives.
func stripeCaps(code entry.Code, stores []*roster.Node) domain.Counts {
	inRack, first := code.Width(), slices.IndexFunc(stores, (*roster.Node).InService)
	if slices.ContainsFunc(stores, func(n *roster.Node) bool { return n.InService() && n.Rack != stores[first].Rack }) {
		inRack = code.FailuresTolerated()
	}
	return domain.Caps(zoneCap(code, stores), inRack)
}

// copyCaps keeps a slab from lying wholly in one rack, however slow the others
// are: a write may wait, but must outlive the rack. Only a cluster of fewer than
// three racks, which cannot promise that, goes on in the last one that is up.
func copyCaps(current *roster.Roster) domain.Counts {
	stores := slices.DeleteFunc(current.WithRole(config.Store), func(n *roster.Node) bool { return !n.InService() })
	inZone := zoneCap(entry.Code_CODE_COPIES, stores)
	if roster.Racks(stores) >= domain.Enough || roster.Racks(slices.DeleteFunc(stores, func(n *roster.Node) bool { return !TakesSlabs(n) })) > 1 {
		return domain.Caps(inZone, Copies-1)
	}
	return domain.Caps(inZone, Copies)
}

// zoneCap counts the zones that are down too, so no outage lifts it.
func zoneCap(code entry.Code, stores []*roster.Node) int {
	if roster.SpanZones(stores) {
		return code.FailuresTolerated()
	}
	return domain.Uncapped
}

// hasPlaces reports whether a slab fits on the usable stores, within the caps.
func hasPlaces(count int, stores []*roster.Node, caps domain.Counts, usable test) bool {
	var taken []domain.Path
	for _, n := range stores {
		if len(taken) < count && usable(n) && n.Path().Beside(taken).Below(caps) {
			taken = append(taken, n.Path())
		}
	}
	return len(taken) == count
}
