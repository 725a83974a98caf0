package placement

import (
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/metadata/roster"
)

// This file alone says whether a cluster's nodes could do without a zone or a rack, however its data lies.
// The status, a drain, a change of replicas and a new cluster's plan all ask it.

// Lack is what the nodes outside some zone or rack are short of.
type Lack int

// The lacks, the most basic first.
const (
	// LacksDomains means that the stores stand in fewer than three.
	LacksDomains Lack = iota
	// LacksStores means that the others have no place for a write's copies.
	LacksStores
	// LacksRoom means that they would have one, if none of them were full.
	LacksRoom
	// LacksMetaNodes means that the others cannot hold a majority of a group's replicas.
	LacksMetaNodes
)

// Gap is one reason why a cluster cannot do without a zone or a rack.
type Gap struct {
	Level domain.Level
	Lack  Lack
	// Zone is the one that writes depend on, for LacksStores and LacksRoom.
	Zone string
}

// String is a sentence for operators.
func (g Gap) String() string {
	switch g.Lack {
	case LacksDomains:
		return fmt.Sprintf("The stores stand in fewer than the three %ss that it takes to do without one.", g.Level)
	case LacksStores:
		return fmt.Sprintf("Writes would stop with the zone %s, as the others have fewer than three stores.", g.Zone)
	case LacksRoom:
		return fmt.Sprintf("Writes would stop with the zone %s, as the others lack three stores with room, in two zones.", g.Zone)
	default:
		return fmt.Sprintf("The metadata would stop with one %s: the meta nodes cannot hold a group's replicas with a majority outside each.", g.Level)
	}
}

func (g Gap) remedy() string {
	switch g.Lack {
	case LacksDomains:
		return fmt.Sprintf("First add a store in that %s or in a new one", g.Level)
	case LacksMetaNodes:
		return fmt.Sprintf("First add a meta node in a smaller %s or in a new one", g.Level)
	default:
		return "First add a store outside that zone"
	}
}

// Gaps counts the nodes that stay, whether or not they are up.
func Gaps(current *roster.Roster, level domain.Level) []Gap {
	return gapsAmong(current, level, (*roster.Node).Stays)
}

func gapsAmong(current *roster.Roster, level domain.Level, counts test) (gaps []Gap) {
	counted := func(role config.Role) []*roster.Node {
		return slices.DeleteFunc(current.WithRole(role), func(n *roster.Node) bool { return !counts(n) })
	}
	stores := counted(config.Store)
	// A lost zone does not count until most of it is back. Writes are not promised to outlive a rack: the smallest cluster has three stores.
	if domain.Count(roster.Paths(stores), level) < domain.Enough || level == domain.Zone && !roster.SpanZones(current.WithRole(config.Store)) {
		gaps = append(gaps, Gap{Level: level, Lack: LacksDomains})
	} else if level == domain.Zone {
		gaps = gapsInWrites(stores, copyCaps(current))
	}
	if !roster.Outlive(counted(config.Meta), current.WantedReplicas(), level) {
		gaps = append(gaps, Gap{Level: level, Lack: LacksMetaNodes})
	}
	return gaps
}

func gapsInWrites(stores []*roster.Node, caps domain.Counts) (gaps []Gap) {
	for _, zone := range roster.Zones(stores) {
		if !hasPlaces(Copies, stores, caps, func(n *roster.Node) bool { return n.Zone != zone }) {
			gaps = append(gaps, Gap{domain.Zone, LacksStores, zone})
		} else if !hasPlaces(Copies, stores, caps, func(n *roster.Node) bool { return n.Zone != zone && n.Disk != roster.Disk_DISK_FULL }) {
			gaps = append(gaps, Gap{domain.Zone, LacksRoom, zone})
		}
	}
	return gaps
}

// CheckChange refuses a plan that opens a gap: among the nodes that stay, so that no outage lifts the guard,
// or among those that are up, as the others may never return.
func CheckChange(current, planned *roster.Roster, change string) error {
	for _, counts := range []test{(*roster.Node).Stays, func(n *roster.Node) bool { return n.Stays() && n.Serving() }} {
		for _, level := range []domain.Level{domain.Zone, domain.Rack} {
			before := gapsAmong(current, level, counts)
			for _, gap := range gapsAmong(planned, level, counts) {
				if !slices.Contains(before, gap) {
					return fmt.Errorf("%w: %s, the cluster could not do without every %s. %s %s", roster.ErrRefused, change, level, gap, gap.remedy())
				}
			}
		}
	}
	return nil
}

// CheckDrain is CheckChange for a drain. A node that is dead keeps nothing going, so it may go, unless its whole zone is only away.
func CheckDrain(current, planned *roster.Roster, name string) error {
	node := current.Node(name)
	away := slices.Contains(current.AwayZones(), node.Zone)
	if !node.Serving() && !away {
		return nil
	}
	err := CheckChange(current, planned, "without "+name)
	if err != nil && away {
		return fmt.Errorf(`%w. If the zone is gone for good, run "quarry zone lost %s"`, err, node.Zone)
	}
	return err
}
