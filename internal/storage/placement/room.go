package placement

import (
	"sort"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Room returns how many more bytes can get their copies within the caps, given the free bytes of each store that takes any.
func Room(current *roster.Roster, free map[string]int64) int64 {
	var sum int64
	for _, bytes := range free {
		sum += max(bytes, 0)
	}
	stores, caps := current.WithRole(config.Store), copyCaps(current)
	// Each domain takes what its parts can, up to its cap.
	fits := func(bytes int64) bool {
		byRack, byZone, taken := map[domain.Path]int64{}, map[string]int64{}, int64(0)
		for _, n := range stores {
			byRack[domain.Path{n.Zone, n.Rack}] += min(max(free[n.Name], 0), bytes)
		}
		for rack, inRack := range byRack {
			byZone[rack[domain.Zone]] += min(inRack, int64(min(caps[domain.Rack], Copies))*bytes)
		}
		for _, inZone := range byZone {
			taken += min(inZone, int64(min(caps[domain.Zone], Copies))*bytes)
		}
		return taken >= Copies*bytes
	}
	return int64(sort.Search(int(sum/Copies), func(bytes int) bool { return !fits(int64(bytes) + 1) }))
}
