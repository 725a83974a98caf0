package roster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/protocol"
)

// A zone is a set of racks. A node's identity names its zone only for the moment at which it joins. From
// then on the roster has it, so that the operator can give zones to nodes that run, in one commit.

// HasZones reports whether the operator has declared any.
func (r *Roster) HasZones() bool {
	return slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.Zone != "" })
}

// zoneFor returns the zone of a node that comes to a rack: that of the rack's other nodes, if they have one.
func (r *Roster) zoneFor(account *Node) string {
	if i := slices.IndexFunc(r.Nodes, func(n *Node) bool { return n.Rack == account.Rack && n.Zone != "" }); i >= 0 {
		return r.Nodes[i].Zone
	} else if r.HasZones() {
		return account.Zone
	}
	return ""
}

// UnzonedRacks returns, sorted, the racks whose stores or meta nodes lack a zone although other nodes have one.
func (r *Roster) UnzonedRacks() (racks []string) {
	if !r.HasZones() {
		return nil
	}
	for _, n := range r.Nodes {
		if n.Zone == "" && n.InService() && config.Role(n.Role).NeedsZone() {
			racks = append(racks, n.Rack)
		}
	}
	slices.Sort(racks)
	return slices.Compact(racks)
}

// CheckZones says why racks cannot be put into these zones.
func (r *Roster) CheckZones(set *SetZones) error {
	if !r.Allows(protocol.Zones) {
		return fmt.Errorf(`%w: zones need a newer version of the cluster: run "quarry upgrade finish" first`, ErrRefused)
	}
	zoneOf := map[string]string{}
	for _, put := range set.GetRacks() {
		if !slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.Rack == put.Rack }) {
			return fmt.Errorf(`%w in a rack %q: "quarry node list" shows the racks`, ErrNoSuchNode, put.Rack)
		}
		if other := cmp.Or(zoneOf[put.Rack], put.Zone); other != put.Zone {
			return fmt.Errorf("%w: the rack %q cannot be in both the zones %q and %q", ErrRefused, put.Rack, other, put.Zone)
		}
		if err := config.CheckZoneNames(put.Zone); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		zoneOf[put.Rack] = put.Zone
	}
	after := &Roster{Nodes: r.nodesIn(set)}
	if err := config.CheckZoneNames(Zones(after.Nodes)...); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if racks := after.UnzonedRacks(); racks != nil {
		return fmt.Errorf("%w: each rack with a store or a meta node needs a zone, and these would have none: %s", ErrRefused, strings.Join(racks, ", "))
	}
	return nil
}

// nodesIn returns the nodes as the command would leave them.
func (r *Roster) nodesIn(set *SetZones) []*Node {
	zoneOf := map[string]string{}
	for _, put := range set.GetRacks() {
		zoneOf[put.Rack] = put.Zone
	}
	nodes := slices.Clone(r.Nodes)
	for i, n := range nodes {
		if zone, named := zoneOf[n.Rack]; zone != n.Zone && (named || len(zoneOf) == 0) {
			nodes[i] = n.CloneVT()
			nodes[i].Zone, nodes[i].GivenUp, nodes[i].Awaited = zone, false, false
		}
	}
	return nodes
}

func (r *Roster) setZones(set *SetZones) bool {
	if r.CheckZones(set) != nil {
		return false
	}
	r.Nodes = r.nodesIn(set)
	return true
}

// AwayZones returns, sorted, the zones that the cluster waits for: all their stores in service have been down, too few are back, and the
// operator has not given them up. It is nil with fewer than three zones, as the data cannot be counted on to outlive one then.
func (r *Roster) AwayZones() []string {
	stores := r.WithRole(config.Store)
	if !SpanZones(stores) {
		return nil
	}
	return slices.DeleteFunc(Zones(stores), func(zone string) bool { return !r.isAway(zone) })
}

// zoneCount counts the stores that stay in a zone.
type zoneCount struct{ up, down, awaited int }

func (r *Roster) countZone(zone string) (count zoneCount) {
	for _, n := range r.Nodes {
		switch {
		case !n.isStoreIn(zone) || !n.Stays():
		case !n.Down:
			count.up++
		default:
			if count.down++; n.Awaited {
				count.awaited++
			}
		}
	}
	return count
}

// lacksMany reports whether a zone that was away is not back yet, which takes most of its stores.
func (r *Roster) lacksMany(c zoneCount) bool {
	if !r.Allows(protocol.MostOfAZone) {
		return c.down > 2 && 3*c.down > c.up
	}
	return c.down >= c.up
}

func (r *Roster) isAway(zone string) bool {
	count := r.countZone(zone)
	return count.down > 0 && count.up == 0 || count.awaited > 0 && r.lacksMany(count)
}

// endLoss has a lost zone count again once most of its stores are up. The others are then dead disks like any. The nodes must have been cloned.
func (r *Roster) endLoss(zone string) {
	givenUp := func(n *Node) bool { return n.isStoreIn(zone) && n.InService() && n.GivenUp }
	if !r.Allows(protocol.MostOfAZone) || !IsLost(r.Nodes, zone) {
		return
	}
	count := r.countZone(zone)
	for _, n := range r.Nodes {
		if givenUp(n) {
			count.down++
		}
	}
	for i, n := range r.Nodes {
		if givenUp(n) && !r.lacksMany(count) {
			r.Nodes[i] = n.CloneVT()
			r.Nodes[i].GivenUp = false
		}
	}
}

// markAwaited keeps the wait for a zone going when its first stores return. If those had to take all that the others hold,
// they would fill up, and the stripes would be repacked for want of stores. The nodes must have been cloned.
func (r *Roster) markAwaited(zone string, wasAway bool) {
	waits := wasAway && r.lacksMany(r.countZone(zone))
	for i, n := range r.Nodes {
		if awaited := waits && n.Down && n.Stays(); n.isStoreIn(zone) && n.Awaited != awaited {
			r.Nodes[i] = n.CloneVT()
			r.Nodes[i].Awaited = awaited
		}
	}
}

func (n *Node) isStoreIn(zone string) bool { return n.Zone == zone && n.Role == string(config.Store) }

// AwaitedStores returns the names of the stores that are down in those zones, but for the ones that are being drained.
func (r *Roster) AwaitedStores() map[string]bool {
	awaited := map[string]bool{}
	for _, zone := range r.AwayZones() {
		for _, n := range r.Nodes {
			if n.isStoreIn(zone) && n.Stays() && n.Down {
				awaited[n.Name] = true
			}
		}
	}
	return awaited
}

// CheckGiveUp says why a zone cannot be called lost.
func (r *Roster) CheckGiveUp(zone string) error {
	if zones := Zones(r.WithRole(config.Store)); !slices.Contains(zones, zone) {
		return fmt.Errorf("%w in a zone %q: the stores' zones are %q", ErrNoSuchNode, zone, zones)
	}
	if r.countZone(zone).up > 0 && !r.isAway(zone) {
		return fmt.Errorf("%w: the zone %s is not away, so nothing waits for it: the copies on any stores that are down there are replaced as usual", ErrRefused, zone)
	}
	return nil
}

func (r *Roster) giveUpZone(zone string) bool {
	if r.CheckGiveUp(zone) != nil {
		return false
	}
	r.Nodes = slices.Clone(r.Nodes)
	for i, n := range r.Nodes {
		if n.isStoreIn(zone) && n.Down {
			r.Nodes[i] = n.CloneVT()
			r.Nodes[i].GivenUp = true
		}
	}
	return true
}
