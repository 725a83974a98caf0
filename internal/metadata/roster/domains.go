package roster

import (
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
)

// Path says where a node stands. One whose address names no host counts as a host of its own. The node may be nil.
func (n *Node) Path() domain.Path {
	host := n.GetName()
	if port := strings.LastIndexByte(n.GetAddress(), ':'); port > 0 {
		host = n.Address[:port]
	}
	return domain.Path{n.GetZone(), n.GetRack(), host}
}

// Paths returns those of some nodes.
func Paths(nodes []*Node) []domain.Path {
	paths := make([]domain.Path, len(nodes))
	for i, n := range nodes {
		paths[i] = n.Path()
	}
	return paths
}

// PathsOf returns those of the nodes with these names. Removed ones are in no domain, and left out.
func (r *Roster) PathsOf(names []string) []domain.Path {
	paths := make([]domain.Path, 0, len(names))
	for _, name := range names {
		if n := r.Node(name); n != nil {
			paths = append(paths, n.Path())
		}
	}
	return paths
}

// Racks counts the racks that the nodes stand in.
func Racks(nodes []*Node) int { return domain.Count(Paths(nodes), domain.Rack) }

// Zones returns, sorted, the zones that the nodes stand in.
func Zones(nodes []*Node) (zones []string) {
	for _, n := range nodes {
		if n.Zone != "" && !slices.Contains(zones, n.Zone) {
			zones = append(zones, n.Zone)
		}
	}
	slices.Sort(zones)
	return zones
}

// Outermost returns the level of the largest domains of which these nodes could do without one.
func Outermost(nodes []*Node) domain.Level {
	if SpanZones(nodes) {
		return domain.Zone
	}
	return domain.Rack
}

// SpanZones reports whether those of the nodes that are to stay stand in three zones or more that are not lost, so that each zone is capped.
func SpanZones(nodes []*Node) bool {
	seen, counted := make([]string, 0, domain.Enough), 0
	for _, n := range nodes {
		if n.Zone == "" || !n.Stays() || slices.Contains(seen, n.Zone) {
			continue
		}
		if seen = append(seen, n.Zone); !IsLost(nodes, n.Zone) {
			counted++
		}
		if counted == domain.Enough {
			return true
		}
	}
	return false
}

// IsLost reports whether a zone was given up, and too few of its stores are back or replaced to take its third of each
// stripe. They come one by one, and if the first brought the zones' caps back, all cold data would be repacked into copies.
func IsLost(nodes []*Node, zone string) bool {
	givenUp, back := 0, 0
	for _, n := range nodes {
		switch {
		case !n.isStoreIn(zone) || !n.InService():
		case n.GivenUp:
			givenUp++
		default:
			back++
		}
	}
	return givenUp > 0 && back < max(entry.WidestCode.FailuresTolerated(), givenUp)
}

// Stays reports whether a node is neither being drained nor given up with its zone.
func (n *Node) Stays() bool { return n.InService() && !n.GivenUp }

// Alternate reorders nodes so that neighbours are in different zones and racks as far as possible.
func Alternate(nodes []*Node) []*Node {
	return domain.Alternate(nodes, (*Node).Path)
}
