package inspect

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// inThreeZones has a meta node and then two stores for each zone. The first node leads both groups.
func inThreeZones(change func(*roster.Roster)) observation {
	all := []uint64{1, 2, 3}
	o := observation{roster: &roster.Roster{Groups: []*roster.Group{{Replicas: all}, {Replicas: all}}}, summaries: []*catalog.Answer{{}}}
	for i := range 9 {
		n := &roster.Node{Id: uint64(i + 1), Name: fmt.Sprint("n", i), Role: "store", Rack: fmt.Sprint("r", i), Zone: fmt.Sprint("z", i%3)}
		if i < len(all) {
			n.Role = "meta"
		}
		o.roster.Nodes, o.reports = append(o.roster.Nodes, n), append(o.reports, &Report{})
	}
	change(o.roster)
	for group := range uint32(2) {
		for i := range all {
			o.reports[i].Groups = append(o.reports[i].Groups, &GroupReport{
				Group: group, Term: 2, Leads: i == 0, Voters: all, CaughtUp: all, ScannedEpoch: o.roster.StoresEpoch(),
				Panel: &timeline.Panel{Members: []string{"n3", "n4", "n5", "n6", "n7"}},
			})
		}
	}
	return o
}

func TestZonesAreNotRedundantWhileAQuorumLacksAMember(t *testing.T) {
	same := func(*roster.Roster) {}
	for name, c := range map[string]struct {
		roster    func(*roster.Roster)
		reports   func([]*Report)
		redundant bool
	}{
		"all is well":             {roster: same, redundant: true},
		"one full store":          {roster: func(r *roster.Roster) { r.Nodes[8].Disk = roster.Disk_DISK_FULL }, redundant: true},
		"a drained store is down": {func(r *roster.Roster) { r.Nodes[8].DrainedAt = 1 }, func(r []*Report) { r[8] = nil }, true},
		"a replica lags":          {same, func(r []*Report) { r[0].Groups[1].CaughtUp = []uint64{1, 2} }, false},
		"a replica is empty":      {same, func(r []*Report) { r[1].Groups = nil }, false},
		"a replica's disk hangs":  {same, func(r []*Report) { r[1].Groups[1].Stalled = true }, false},
		"a store is foreign":      {same, func(r []*Report) { r[8].Foreign = true }, false},
		"a witness has no disk":   {roster: func(r *roster.Roster) { r.Nodes[3].Disk = roster.Disk_DISK_UNUSABLE }},
		"a drained witness is down": {
			func(r *roster.Roster) { r.Nodes[3].DrainedAt = 1 }, func(r []*Report) { r[3] = nil }, false,
		},
		"too few stores have room": {roster: func(r *roster.Roster) {
			r.Nodes[7].Disk, r.Nodes[8].Disk = roster.Disk_DISK_FULL, roster.Disk_DISK_FULL
		}},
	} {
		o := inThreeZones(c.roster)
		if c.reports != nil {
			c.reports(o.reports)
		}
		if status := o.zones(); status.Redundant != c.redundant {
			t.Errorf("%s: redundant is %v, with the gaps %q", name, status.Redundant, status.Gaps)
		}
	}
}
