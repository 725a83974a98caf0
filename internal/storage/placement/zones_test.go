package placement_test

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/metadata/witness"
	"fernhill.example/quarry/internal/storage/placement"
)

var codes = []entry.Code{entry.Code_CODE_COPIES, entry.Code_CODE_4_2, entry.Code_CODE_6_3}

// randomTopology deals nodes unevenly to three to five zones of up to three racks, each with up to three hosts.
func randomTopology(random *rand.Rand, role config.Role, count int) (cluster config.Cluster) {
	zones := 3 + random.IntN(3)
	for i := range count {
		zone := fmt.Sprint("zone", min(random.IntN(zones+1), zones-1))
		if i < 3 {
			zone = fmt.Sprint("zone", i)
		}
		rack := fmt.Sprint(zone, "-", random.IntN(1+random.IntN(3)))
		cluster.Founders = append(cluster.Founders, config.Founder{
			ID: uint64(i + 1), Name: fmt.Sprintf("%s-%02d", role, i), Role: role, Zone: zone, Rack: rack, Address: fmt.Sprint(rack, "-", random.IntN(3), ":", 7000+i),
		})
	}
	return cluster
}

// judge is the model: how many nodes the fullest zone has, and how many pairs share a host.
func judge(nodes []*roster.Node) (inZone, hostPairs int) {
	for i, n := range nodes {
		inZone = max(inZone, len(slices.DeleteFunc(slices.Clone(nodes), func(other *roster.Node) bool { return other.Zone != n.Zone })))
		for _, other := range nodes[:i] {
			if other.Address[:len("zone0-0-0")] == n.Address[:len("zone0-0-0")] {
				hostPairs++
			}
		}
	}
	return inZone, hostPairs
}

// bestByTrial tries every set of stores that are up. It returns the fewest pairs on a host among those that outlive any zone, or -1.
func bestByTrial(stores []*roster.Node, code entry.Code) int {
	best := -1
	for set := range uint(1) << len(stores) {
		if bits.OnesCount(set) != code.Width() {
			continue
		}
		var nodes []*roster.Node
		for i, n := range stores {
			if set>>i&1 == 1 {
				nodes = append(nodes, n)
			}
		}
		if inZone, pairs := judge(nodes); inZone <= code.FailuresTolerated() && (best < 0 || pairs < best) {
			best = pairs
		}
	}
	return best
}

func named(r *roster.Roster, names []string) (nodes []*roster.Node) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		nodes = append(nodes, r.Node(name))
	}
	return nodes
}

func withPicker(t testing.TB, r *roster.Roster, script func(*placement.Picker)) {
	if err := sim.NewWorld(1).Run(func(p *sim.Process) { script(placement.NewPicker(p, func() *roster.Roster { return r })) }); err != nil {
		t.Fatal(err)
	}
}

func TestASlabOutlivesAnyZoneAndSharesAsFewHostsAsCanBe(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		r := roster.Founding(randomTopology(random, config.Store, 3+random.IntN(11)))
		for _, n := range r.Nodes {
			n.Down = random.IntN(10) == 0
		}
		withPicker(t, r, func(p *placement.Picker) {
			widest := entry.Code_CODE_COPIES
			for _, code := range codes {
				best, picked := bestByTrial(r.Able(config.Store), code), named(r, p.Pick(code, code.Width()))
				if best >= 0 {
					widest = code
				}
				inZone, pairs := judge(picked)
				if best < 0 && picked != nil || best >= 0 && (len(picked) != code.Width() || inZone > code.FailuresTolerated() || pairs != best) {
					t.Errorf("%s went to %v of %v, and could have had %d pairs on hosts", code.Label(), picked, r.Nodes, best)
				}
			}
			if got := placement.ColdCode(r); got != widest {
				t.Errorf("%v get %s, and could have %s", r.Nodes, got.Label(), widest.Label())
			}
		})
	}
}

func TestMovesTakeAnySlabToWhereItOutlivesAnyZone(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		r := roster.Founding(randomTopology(random, config.Store, 9+random.IntN(30)))
		code, spread := codes[random.IntN(1+int(placement.ColdCode(r)))], placement.NewSpread(r)
		var stores []string
		for _, i := range random.Perm(len(r.Nodes))[:code.Width()] {
			stores = append(stores, r.Nodes[i].Name)
		}
		withPicker(t, r, func(p *placement.Picker) {
			for moves, i := 0, 0; i < len(stores); i++ {
				kept := slices.Delete(slices.Clone(stores), i, i+1)
				crowding := spread.Beside(code, kept)
				now := crowding(stores[i])
				if to := p.PickWilling(code, kept, func(store string) bool { return now.Uneven && crowding(store).Compare(now) < 0 }); to != "" {
					stores[i], i, moves = to, -1, moves+1
				}
				if moves > 2*code.Width() {
					t.Errorf("the moves do not end: %v of %v", stores, r.Nodes)
					return
				}
			}
		})
		if inZone, _ := judge(named(r, stores)); inZone > code.FailuresTolerated() || len(named(r, stores)) != code.Width() {
			t.Fatalf("%s ends on %v of %v", code.Label(), stores, r.Nodes)
		}
	}
}

func TestGroupsThatAreGivenZonesComeToOutliveAny(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 100 {
		cluster, set, inZone := randomTopology(random, config.Meta, 5+random.IntN(14)), &roster.SetZones{}, map[string]int{}
		cluster.Shards, cluster.Replicas = 6, 3+2*random.IntN(2)
		seats := 0
		for i, f := range cluster.Founders {
			set.Racks, cluster.Founders[i].Zone = append(set.Racks, &roster.SetZones_Rack{Rack: f.Rack, Zone: f.Zone}), ""
			if inZone[f.Zone]++; inZone[f.Zone] <= cluster.Replicas/2 {
				seats++
			}
		}
		r, _ := settle(t, roster.Founding(cluster))
		r.ClusterVersion = protocol.Zones
		r, _ = settle(t, r.Apply(&roster.Command{Kind: &roster.Command_SetZones{SetZones: set}}))
		for _, g := range r.Groups {
			holders := slices.DeleteFunc(slices.Clone(r.Nodes), func(n *roster.Node) bool { return !g.Involves(n.Id) })
			if most, _ := judge(holders); len(holders) != cluster.Replicas || seats >= cluster.Replicas && 2*most > cluster.Replicas {
				t.Fatalf("%v among %v, with %v", g, r.Nodes, r.CellPlan)
			}
		}
	}
}

func TestAPanelOutlivesAnyZone(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 2000 {
		r := roster.Founding(randomTopology(random, config.Store, 3+random.IntN(30)))
		for _, n := range r.Nodes {
			n.HardDisk = random.IntN(2) == 0
		}
		candidates := r.PanelCandidates(0, func(*roster.Node) witness.Fitness { return witness.Fitness(random.IntN(5) / 4) })
		members := witness.Choose(nil, candidates)
		if most, _ := judge(named(r, members)); len(members) < 3 || 2*most > len(members) || !witness.IsSound(members, candidates) || !slices.Equal(witness.Choose(members, candidates), members) {
			t.Fatalf("%v get %v", r.Nodes, members)
		}
	}
}

// BenchmarkPickInZones also reports how well the slabs lie, on servers of ten disks in twelve racks.
func BenchmarkPickInZones(b *testing.B) {
	for _, disks := range []int{360, 3600} {
		for _, zones := range []int{0, 3} {
			for _, code := range []entry.Code{entry.Code_CODE_COPIES, entry.WidestCode} {
				b.Run(fmt.Sprintf("disks=%d/zones=%d/%s", disks, zones, code.Label()), func(b *testing.B) { pickInZones(b, disks, zones, code) })
			}
		}
	}
}

func pickInZones(b *testing.B, disks, zones int, code entry.Code) {
	var cluster config.Cluster
	serverOf := map[string]int{}
	for i := range disks {
		f := config.Founder{Name: fmt.Sprint("store-", i), Role: config.Store, Rack: fmt.Sprint(i / 10 % 12), Address: fmt.Sprint("server-", i/10, ":", i)}
		if serverOf[f.Name] = i / 10; zones > 0 {
			f.Zone = fmt.Sprint(i / 10 % zones)
		}
		cluster.Founders = append(cluster.Founders, f)
	}
	withPicker(b, roster.Founding(cluster), func(p *placement.Picker) {
		var lost, doubled, busiest float64
		load := map[string]float64{}
		for range b.N {
			var inZone [3]int
			var servers []int
			for _, store := range p.Pick(code, code.Width()) {
				inZone[serverOf[store]%3]++
				load[store]++
				servers, busiest = append(servers, serverOf[store]), max(busiest, load[store])
			}
			if slices.Max(inZone[:]) > code.FailuresTolerated() {
				lost++
			}
			if slices.Sort(servers); len(slices.Compact(servers)) < code.Width() {
				doubled++
			}
		}
		b.ReportMetric(100*lost/float64(b.N), "%bound-to-a-zone")
		b.ReportMetric(100*doubled/float64(b.N), "%two-on-a-host")
		b.ReportMetric(busiest*float64(disks)/float64(b.N*code.Width()), "busiest/mean")
	})
}
