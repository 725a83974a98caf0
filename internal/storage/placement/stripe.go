package placement

import (
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

// perRack is how many of a stripe's stores may stand in one rack. It must
// outlive a whole rack, unless there is only one, whose loss nothing outlives.
func perRack(code entry.Code, stores []*roster.Node) int {
	first := slices.IndexFunc(stores, (*roster.Node).InService)
	if slices.ContainsFunc(stores, func(n *roster.Node) bool { return n.InService() && n.Rack != stores[first].Rack }) {
		return code.FailuresTolerated()
	}
	return code.Width()
}

// TakesSlabs reports whether the roster lets a store have new slabs.
func TakesSlabs(n *roster.Node) bool { return n.Serving() && n.TakesCopies() }

// ColdCode returns the widest code that new slabs can have now.
func ColdCode(current *roster.Roster) entry.Code {
	if Full(current) {
		return ReservesCode(current)
	}
	return widestOn(BulkStores(current), TakesSlabs)
}

// LastingCode returns the widest code for which there will be stores when the
// drains are over, and all others up but for the lost ones.
func LastingCode(current *roster.Roster, lost func(store string) bool) entry.Code {
	return widestOn(current.WithRole(config.Store), func(n *roster.Node) bool { return n.InService() && !lost(n.Name) })
}

func widestOn(stores []*roster.Node, usable func(*roster.Node) bool) entry.Code {
	for code := entry.WidestCode; code.Striped(); code-- {
		if places(stores, perRack(code, stores), usable) >= code.Width() {
			return code
		}
	}
	return entry.Code_CODE_COPIES
}

// places counts the usable stores, but no more than so many of one rack.
func places(stores []*roster.Node, mostPerRack int, usable func(*roster.Node) bool) (count int) {
	inRack := map[string]int{}
	for _, n := range stores {
		if usable(n) && inRack[n.Rack] < mostPerRack {
			inRack[n.Rack]++
			count++
		}
	}
	return count
}
