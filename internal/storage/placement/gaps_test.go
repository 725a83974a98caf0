package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// randomCluster has meta nodes and stores in the same zones, of which some are full or down.
func randomCluster(random *rand.Rand) *roster.Roster {
	cluster := randomTopology(random, config.Store, 3+random.IntN(7))
	for _, meta := range randomTopology(random, config.Meta, 3+random.IntN(4)).Founders {
		meta.ID += 100
		cluster.Founders = append(cluster.Founders, meta)
	}
	cluster.Replicas = 3
	r := roster.Founding(cluster)
	for _, n := range r.Nodes {
		if n.Down = random.IntN(6) == 0; n.Role == string(config.Store) && random.IntN(5) == 0 {
			n.Disk = roster.Disk_DISK_FULL
		}
	}
	return r
}

func changed(r *roster.Roster, change func(*roster.Node)) *roster.Roster {
	r = r.CloneVT()
	for _, n := range r.Nodes {
		change(n)
	}
	return r
}

// sparesEachZone is the model. With all nodes up but one zone's, a write must find its stores. And some choice of replicas must have a majority outside each zone.
func sparesEachZone(t *testing.T, r *roster.Roster) bool {
	stays := func(role config.Role) []*roster.Node {
		return slices.DeleteFunc(r.WithRole(role), (*roster.Node).Draining)
	}
	zones, seats := roster.Zones(stays(config.Store)), 0
	writes := len(zones) >= 3
	for _, zone := range zones {
		withPicker(t, changed(r, func(n *roster.Node) { n.Down = n.Zone == zone }), func(p *placement.Picker) {
			writes = writes && p.Pick(entry.Code_CODE_COPIES, placement.Copies) != nil
		})
	}
	for _, zone := range roster.Zones(stays(config.Meta)) {
		seats += min(len(slices.DeleteFunc(stays(config.Meta), func(n *roster.Node) bool { return n.Zone != zone })), r.WantedReplicas()/2)
	}
	return writes && seats >= r.WantedReplicas()
}

func TestThereIsAGapExactlyIfSomeZoneCannotBeSpared(t *testing.T) {
	random, redundant := rand.New(rand.NewPCG(1, 2)), 0
	for range 500 {
		r := randomCluster(random)
		gaps := placement.Gaps(r, domain.Zone)
		if spares := sparesEachZone(t, r); spares != (gaps == nil) {
			t.Fatalf("the gaps are %v in %v", gaps, r.Nodes)
		} else if spares {
			redundant++
		}
	}
	if redundant < 50 || redundant > 450 {
		t.Errorf("%d of 500 clusters were redundant", redundant)
	}
}

func TestNoChangeThatIsAllowedCostsAZoneWhateverIsDown(t *testing.T) {
	random, allowed, refused := rand.New(rand.NewPCG(3, 4)), 0, 0
	for range 2000 {
		r := randomCluster(random)
		leaving := r.Nodes[random.IntN(len(r.Nodes))]
		if !leaving.Serving() || placement.Gaps(r, domain.Zone) != nil {
			continue
		}
		planned := r.CloneVT()
		planned.Node(leaving.Name).DrainedAt = 1
		err := placement.CheckDrain(r, planned, leaving.Name)
		if random.IntN(3) == 0 {
			planned = r.CloneVT()
			planned.Replicas = 5
			err = placement.CheckChange(r, planned, "with 5 replicas")
		}
		if err != nil {
			refused++
		} else if allowed++; !sparesEachZone(t, planned) {
			t.Fatalf("%v may become %v", r, planned)
		}
	}
	if allowed < 50 || refused < 50 {
		t.Errorf("%d changes were allowed, and %d refused", allowed, refused)
	}
}

// The model tries every way to place one byte after another.
func TestTheRoomIsWhatTheBestPlacementGives(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 300 {
		r := roster.Founding(randomTopology(random, config.Store, 3+random.IntN(4)))
		var free [6]int64
		byName := map[string]int64{}
		for i, n := range r.Nodes {
			free[i] = random.Int64N(5)
			byName[n.Name] = free[i]
		}
		known := map[[6]int64]int64{}
		var best func(free [6]int64) int64
		best = func(free [6]int64) int64 {
			if most, seen := known[free]; seen {
				return most
			}
			known[free] = 0
			for choice := range 1 << len(r.Nodes) {
				left, chosen := free, []*roster.Node(nil)
				for i, n := range r.Nodes {
					if choice>>i&1 == 1 {
						left[i], chosen = left[i]-1, append(chosen, n)
					}
				}
				if len(chosen) == placement.Copies && slices.Min(left[:]) >= 0 && len(roster.Zones(chosen)) > 1 {
					known[free] = max(known[free], 1+best(left))
				}
			}
			return known[free]
		}
		if got, want := placement.Room(r, byName), best(free); got != want {
			t.Fatalf("%v with %v have room for %d, want %d", r.Nodes, free, got, want)
		}
	}
}
