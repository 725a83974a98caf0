package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/metadata/witness"
	"fernhill.example/quarry/internal/storage/placement"
)

// zones returns nil for a cluster without any.
func (o observation) zones() *client.ZonesStatus {
	if !o.roster.HasZones() {
		return nil
	}
	scans, unsurveyed := o.slabScans()
	status := &client.ZonesStatus{BoundSlabs: scans.ZoneBoundSlabs, BoundGroups: o.boundGroups(domain.Zone), BoundPanels: o.zoneBoundPanels(), Gaps: o.gapsInShape()}
	away := o.roster.AwayZones()
	for _, name := range roster.Zones(o.roster.Nodes) {
		zone := o.zone(name)
		if slices.Contains(away, name) {
			zone.State = client.ZoneAway
		}
		if zone.State != client.ZoneUp {
			status.Gaps = append(status.Gaps, fmt.Sprintf("The zone %s is %s.", name, zone.State))
		}
		status.Zones = append(status.Zones, zone)
	}
	if status.BoundSlabs > 0 || status.BoundGroups > 0 || status.BoundPanels > 0 {
		status.Gaps = append(status.Gaps, fmt.Sprintf("One zone has too much of %d slabs, %d metadata groups and %d of their panels.", status.BoundSlabs, status.BoundGroups, status.BoundPanels))
	}
	if scans.UnderReplicatedSlabs > 0 || o.lacksStoreOrMetaNode() {
		status.Gaps = append(status.Gaps, "Some stores or meta nodes are down, behind or without their disks, or some slabs lack a copy, so the loss of a zone would be a further fault.")
	}
	if scans.ZonesUnchecked || unsurveyed > 0 || len(Leaders(o.reports)) < len(o.roster.Groups) {
		status.Gaps = append(status.Gaps, "Some shards have yet to compare all their slabs with the zones.")
	}
	status.Redundant = len(status.Gaps) == 0
	status.Imbalance = imbalance(status.Zones)
	return status
}

// lacksStoreOrMetaNode reports whether one that is needed could not stand in for another. To answer the status is not enough:
// a meta node that has just come back with its zone is of no use to a quorum until it has caught up.
func (o observation) lacksStoreOrMetaNode() bool {
	accounts := o.withFollowers(Leaders(o.reports))
	witnesses := map[string]bool{}
	for _, account := range accounts {
		for _, store := range witness.QuorumOf(account.Panel).Stores() {
			witnesses[store] = true
		}
	}
	for i, n := range o.roster.Nodes {
		report := o.reports[i]
		behind, _ := lag(n, report, accounts)
		works := report != nil && n.Serving() && diskOf(n, report).Works() && !slices.ContainsFunc(report.Groups, (*GroupReport).GetStalled)
		if behind > 0 || !works && (witnesses[n.Name] || n.InService() && config.Role(n.Role).NeedsZone()) {
			return true
		}
	}
	return false
}

func (o observation) zone(name string) client.ZoneStatus {
	zone := client.ZoneStatus{Name: name, State: client.ZoneUp}
	givenUp := 0
	for i, n := range o.roster.Nodes {
		if n.Zone != name {
			continue
		}
		zone.Racks = append(zone.Racks, n.Rack)
		if n.Role == string(config.Meta) {
			zone.MetaNodes++
		} else if n.Role == string(config.Store) {
			zone.Stores++
			zone.StoredBytes, zone.FreeBytes = zone.StoredBytes+o.reports[i].GetStoredBytes(), zone.FreeBytes+o.reports[i].GetFreeBytes()
		}
		if n.GivenUp {
			givenUp++
		}
		if o.reports[i] == nil {
			zone.NodesDown++
		}
	}
	if givenUp > 0 && givenUp == zone.Stores || roster.IsLost(o.roster.Nodes, name) {
		zone.State = client.ZoneLost
	}
	slices.Sort(zone.Racks)
	zone.Racks = slices.Compact(zone.Racks)
	return zone
}

// gapsInShape says where the nodes that there are could not do without a zone, however the data lies.
func (o observation) gapsInShape() []string {
	gaps := []string{}
	if racks := o.roster.UnzonedRacks(); racks != nil {
		gaps = append(gaps, "These racks are in no zone: "+strings.Join(racks, ", ")+".")
	}
	for _, gap := range placement.Gaps(o.roster, domain.Zone) {
		gaps = append(gaps, gap.String())
	}
	return gaps
}

// zoneBoundPanels counts the groups whose panels have no majority without some zone, though the stores stand in three or more.
func (o observation) zoneBoundPanels() (bound int) {
	if !roster.SpanZones(o.roster.WithRole(config.Store)) {
		return 0
	}
	for _, leader := range Leaders(o.reports) {
		if slices.ContainsFunc(witness.QuorumOf(leader.Panel), func(members []string) bool {
			return 2*domain.Fullest(o.roster.PathsOf(members))[domain.Zone] >= len(members)
		}) {
			bound++
		}
	}
	return bound
}

// imbalance names a zone with less than half the room of the largest. It goes only by zones whose nodes all answer.
func imbalance(zones []client.ZoneStatus) string {
	size := func(z client.ZoneStatus) int64 { return z.StoredBytes + z.FreeBytes }
	zones = slices.DeleteFunc(slices.Clone(zones), func(z client.ZoneStatus) bool { return z.Stores == 0 || z.NodesDown > 0 })
	slices.SortStableFunc(zones, func(a, b client.ZoneStatus) int { return cmp.Compare(size(a), size(b)) })
	if len(zones) < domain.Enough || 2*size(zones[0]) >= size(zones[len(zones)-1]) {
		return ""
	}
	return fmt.Sprintf("The zone %s has less than half the disk space of %s. No zone takes over a third of a stripe, so the small ones fill first.",
		zones[0].Name, zones[len(zones)-1].Name)
}

func (o observation) awayZoneProblems() (problems []Problem) {
	for _, zone := range o.roster.AwayZones() {
		what := "none of its stores answers."
		if slices.ContainsFunc(o.roster.Able(config.Store), func(n *roster.Node) bool { return n.Zone == zone }) {
			what = "too few of its stores have come back."
		}
		problems = append(problems, Problem{
			"The zone " + zone + " is away: " + what,
			"Writes go to the other zones, in three copies. What the zone holds is waited for and not made anew, unless a slab is down to one copy.",
			`Bring it back. Stripes may have no fragment to spare until then, so stop no other store. If it is gone for good, run "quarry zone lost ` + zone + `".`,
		})
	}
	return problems
}

func (o observation) zoneProblems() (problems []Problem) {
	if scans, _ := o.slabScans(); scans.ZoneBoundSlabs > 0 {
		problems = append(problems, Problem{
			fmt.Sprintf("%d slabs would be lost with one zone, as they date from before the present zones.", scans.ZoneBoundSlabs),
			"Their copies are being moved apart, unless a zone is away. Stripes that are too wide for the zones are repacked where they fit.",
			"If this lasts, resume repacking, or add stores or free space, above all in the smaller zones.",
		})
	}
	if racks := o.roster.UnzonedRacks(); racks != nil {
		problems = append(problems, Problem{
			"These racks are in no zone, though the cluster has zones: " + strings.Join(racks, ", ") + ".",
			"They count as one more zone, so their real ones may get too much of some slabs and groups.", `Run "quarry zone set ZONE=` + racks[0] + `" for each.`,
		})
	}
	return problems
}
