package placement

import (
	"slices"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/roster"
)

// perRack is how many of a slab's stores may stand in one rack. Stripes must
// outlive a whole rack, unless there is only one, whose loss nothing outlives.
func perRack(code entry.Code, stores []*roster.Node) int {
	elsewhere := func(n *roster.Node) bool { return n.Rack != stores[0].Rack }
	if code.Striped() && slices.ContainsFunc(stores, elsewhere) {
		return code.Spare()
	}
	return code.Width()
}

// TakesSlabs reports whether the roster lets a store have new slabs.
func TakesSlabs(n *roster.Node) bool { return n.Serving() && n.TakesCopies() }

// ColdCode returns the widest code that new slabs can have now.
func ColdCode(current *roster.Roster) entry.Code {
	stores := current.WithRole(config.Store)
	for code := entry.WidestCode; code.Striped(); code-- {
		most, inRack, places := perRack(code, stores), map[string]int{}, 0
		for _, n := range stores {
			if TakesSlabs(n) && inRack[n.Rack] < most {
				inRack[n.Rack]++
				places++
			}
		}
		if places >= code.Width() {
			return code
		}
	}
	return entry.Code_CODE_COPIES
}
