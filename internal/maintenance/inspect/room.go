package inspect

import (
	"context"
	"maps"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// Room is how many more bytes the stores could take copies of, uncompressed. A store that does not answer counts as full.
func (in Inspector) Room(ctx context.Context) int64 {
	stores := slices.DeleteFunc(slices.Clone(in.Meta.Roster().WithRole(config.Store)), func(n *roster.Node) bool { return !n.Serving() || !n.TakesCopies() })
	byRack, free := roster.Racks(stores) >= placement.Copies, map[string]int64{}
	level := roster.Outermost(stores)
	for i, report := range in.Reports(ctx, stores) {
		place := stores[i].Name
		if byRack {
			place = stores[i].Path()[level]
		}
		free[place] += report.GetFreeBytes()
	}
	return roomForCopies(slices.Collect(maps.Values(free)))
}

// roomForCopies takes the free bytes of places, none of which may get two copies of a byte.
func roomForCopies(free []int64) int64 {
	var rest int64
	for _, bytes := range free {
		rest += bytes
	}
	slices.Sort(free)
	room := rest
	for copies := int64(placement.Copies); copies > 0; copies-- { // The largest places can take only one copy each.
		if room = min(room, rest/copies); len(free) > 0 {
			rest, free = rest-free[len(free)-1], free[:len(free)-1]
		}
	}
	return room
}
