package placement

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Spread judges where the copies of existing slabs stand.
type Spread struct {
	roster *roster.Roster
	// domains counts those that take slabs.
	domains         domain.Counts
	hasZones, zoned bool
}

// NewSpread reads a roster.
func NewSpread(current *roster.Roster) Spread {
	stores := current.WithRole(config.Store)
	s := Spread{roster: current, hasZones: current.HasZones(), zoned: roster.SpanZones(stores)}
	takers := roster.Paths(slices.DeleteFunc(stores, func(n *roster.Node) bool { return !TakesSlabs(n) }))
	for level := range s.domains {
		s.domains[level] = max(domain.Count(takers, domain.Level(level)), 1)
	}
	return s
}

// Crowding says how badly one copy stands beside a slab's others.
type Crowding struct {
	// Uneven says that a better place is worth looking for. A shared host alone is a reason only where
	// the operator has declared zones, so that no upgrade sets a cluster's stripes moving.
	Uneven bool
	// exposing counts the copies beyond what the slab can lose, and excess those beyond an even share.
	exposing, excess domain.Counts
}

// Beside returns the judge of a place for one more copy.
func (s Spread) Beside(code entry.Code, kept []string) func(store string) Crowding {
	paths := s.roster.PathsOf(kept)
	return func(store string) (c Crowding) {
		for level, beside := range s.roster.Node(store).Path().Beside(paths) {
			c.exposing[level], c.excess[level] = max(beside+1-code.FailuresTolerated(), 0), max(beside-len(kept)/s.domains[level], 0)
		}
		if !s.zoned {
			c.exposing[domain.Zone] = 0
		}
		c.Uneven = c.excess[domain.Rack] > 0 || s.hasZones && c.excess != domain.Counts{}
		return c
	}
}

// Exposed reports whether the slab would be lost with the copy's rack or zone.
func (c Crowding) Exposed() bool { return c.exposing != domain.Counts{} }

// Compare puts the better place first. Each term grows with the copies in a domain, so moves to better places come to an end.
func (c Crowding) Compare(other Crowding) int {
	return cmp.Or(slices.Compare(c.exposing[:], other.exposing[:]), domain.Compare(c.excess, other.excess))
}
