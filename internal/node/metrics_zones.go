package node

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/metadata/roster"
)

// zones are told by the root group's leader, from its plans.
func (m metaMetrics) zones() prometheus.Collector {
	type zone struct {
		away           bool
		groups, panels int
	}
	return metrics.Table[zone]{
		Labels: []string{"zone"},
		Rows: func(yield func(zone, ...string)) {
			if _, leading := m.server.Leading(roster.RootGroup); !leading {
				return
			}
			current := m.Meta.Roster()
			for _, name := range roster.Zones(current.Nodes) {
				z := zone{away: slices.Contains(current.AwayZones(), name)}
				for _, g := range current.Groups {
					z.groups += needsZone(name, g.Replicas, current.NodeByID)
				}
				for _, panel := range current.Panels {
					z.panels += needsZone(name, panel.Members, current.Node)
				}
				yield(z, name)
			}
		},
		Columns: []metrics.Column[zone]{
			metrics.Flag("quarry_zone_away", "Whether all the zone's stores are down, and the cluster waits for them.", func(z zone) bool { return z.away }),
			metrics.Number("quarry_zone_bound_groups", "Metadata groups that have no majority without the zone.", func(z zone) int { return z.groups }),
			metrics.Number("quarry_zone_bound_panels", "Panels that have no majority without the zone.", func(z zone) int { return z.panels }),
		},
	}
}

// needsZone is one if half the members or more stand in the zone, and otherwise zero.
func needsZone[T any](zone string, members []T, find func(T) *roster.Node) int {
	inside := slices.DeleteFunc(slices.Clone(members), func(member T) bool { return find(member).GetZone() != zone })
	if len(inside) > 0 && 2*len(inside) >= len(members) {
		return 1
	}
	return 0
}
