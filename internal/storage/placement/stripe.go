package placement

import (
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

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

// LastingColdCode is ColdCode for when all stores are up and have room, but for those that are given up.
func LastingColdCode(current *roster.Roster) entry.Code {
	return widestOn(BulkStores(current), func(n *roster.Node) bool { return n.InService() && !n.GivenUp })
}

// ServingCode is ColdCode for when all stores that are up have room.
func ServingCode(current *roster.Roster) entry.Code { return widestOn(BulkStores(current), hasReserve) }

func widestOn(stores []*roster.Node, usable func(*roster.Node) bool) entry.Code {
	for code := entry.WidestCode; code.Striped(); code-- {
		if hasPlaces(code.Width(), stores, stripeCaps(code, stores), usable) {
			return code
		}
	}
	return entry.Code_CODE_COPIES
}
