package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/protocol"
)

// sixStores has the stores s0 to s5, in the racks r0 to r5.
func sixStores() *Roster {
	var cluster config.Cluster
	for i := range 6 {
		cluster.Founders = append(cluster.Founders, config.Founder{ID: uint64(i + 1), Name: fmt.Sprint("s", i), Role: config.Store, Rack: fmt.Sprint("r", i)})
	}
	r := Founding(cluster)
	r.ClusterVersion = protocol.Zones
	return r
}

// zonesOf has a letter for the zone of each rack, or a space to leave it out.
func zonesOf(letters string) *Command {
	set := &SetZones{}
	for i, letter := range letters {
		if letter != ' ' {
			set.Racks = append(set.Racks, &SetZones_Rack{Rack: fmt.Sprint("r", i), Zone: string(letter)})
		}
	}
	return &Command{Kind: &Command_SetZones{SetZones: set}}
}

func TestZonesThatDoNotFitAreRefused(t *testing.T) {
	twice := zonesOf("aabbcc")
	twice.GetSetZones().Racks[5].Rack = "r0"
	for want, command := range map[string]*Command{
		"would have none: r4, r5": zonesOf("aabb"), `no such node in a rack "r6"`: zonesOf("aabbccc"),
		"would count as two": zonesOf("aAbbcc"), "no name for a zone": zonesOf("aabbc/"), "cannot be in both": twice,
	} {
		r := sixStores()
		if err := r.CheckZones(command.GetSetZones()); err == nil || !strings.Contains(err.Error(), want) || r.Apply(command) != r {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	old := sixStores()
	if old.ClusterVersion--; old.Apply(zonesOf("aabbcc")) != old {
		t.Error("zones came before their version")
	}
}

func TestOnlyTheOperatorChangesANodesZone(t *testing.T) {
	report := func(r *Roster, id uint64, name, rack, zone string) *Roster {
		return r.Apply(&Command{Kind: &Command_Node{Node: &Node{Id: id, Name: name, Role: string(config.Store), Rack: rack, Zone: zone}}})
	}
	if r := report(sixStores(), 7, "s6", "r6", "a"); r.HasZones() {
		t.Error("a newcomer has given the cluster zones")
	}
	r := report(sixStores().Apply(zonesOf("aabbcc")), 1, "s0", "r0", "z")
	r = report(report(report(r, 7, "s6", "r2", "z"), 8, "s7", "r7", "d"), 9, "s8", "r8", "")
	var got string
	for _, n := range r.Nodes {
		got += n.Zone
	}
	if got != "aabbccbd" || !slices.Equal(r.UnzonedRacks(), []string{"r8"}) {
		t.Errorf("the zones are %q, and %v have none", got, r.UnzonedRacks())
	}
	if r.Apply(zonesOf("")).HasZones() {
		t.Error("the zones were not cleared")
	}
}

func TestAZoneIsAwaitedUntilItIsGivenUp(t *testing.T) {
	r, giveUp := sixStores().Apply(zonesOf("aabbcc")), &Command{Kind: &Command_GiveUpZone{GiveUpZone: "a"}}
	step := func(name string, down bool, awaited int) {
		t.Helper()
		n := r.Node(name).CloneVT()
		n.Down = down
		if r = r.Apply(&Command{Kind: &Command_Node{Node: n}}); len(r.AwaitedStores()) != awaited {
			t.Fatalf("%v are awaited among %v", r.AwaitedStores(), r.Nodes)
		}
	}
	if step("s0", true, 0); r.Apply(giveUp) != r || r.CheckDrain("s1") == nil {
		t.Error("a zone's last store was given up or drained")
	}
	step("s1", true, 2)
	r = r.Apply(giveUp)
	step("s1", true, 0)
	step("s0", false, 0)
	step("s1", false, 0)
	step("s0", true, 0)
	step("s1", true, 2)
}

func TestAZoneIsAwayUntilMostOfItIsBack(t *testing.T) {
	for _, stores := range []int{2, 3, 4, 7, 12} {
		followZone(t, protocol.MostOfAZone, stores, func(down int) bool { return down >= stores-down })
	}
}

func TestOldLogsEndTheWaitForAZoneAsTheyDid(t *testing.T) {
	followZone(t, protocol.MostOfAZone-1, 12, func(down int) bool { return down > 12/4 })
}

// followZone's model knows only the history of one zone's stores.
func followZone(t *testing.T, version uint32, stores int, tooMany func(down int) bool) {
	var cluster config.Cluster
	for i := range stores + 2 {
		zone := string("bca"[min(i, 2)])
		cluster.Founders = append(cluster.Founders, config.Founder{ID: uint64(i + 1), Name: fmt.Sprint("s", i), Role: config.Store, Rack: zone, Zone: zone})
	}
	r, random, down, away, partly := Founding(cluster), rand.New(rand.NewPCG(1, 1)), map[string]bool{}, false, 0
	r.ClusterVersion = version
	for step := range 10_000 {
		n := r.Node(fmt.Sprint("s", 2+random.IntN(stores))).CloneVT()
		n.Down, n.Awaited = random.IntN(10) < []int{9, 2}[step/60%2], random.IntN(2) == 0 // Its own word counts for nothing.
		if down[n.Name] = true; !n.Down {
			delete(down, n.Name)
		}
		r, away = r.Apply(&Command{Kind: &Command_Node{Node: n}}), len(down) == stores || away && tooMany(len(down))
		if away && len(down) < stores {
			partly++
		}
		if away != (len(r.AwayZones()) == 1) || away && !maps.Equal(r.AwaitedStores(), down) || away != (r.CheckGiveUp("a") == nil) {
			t.Fatalf("at step %d, with %v down and away %v, %v are awaited", step, down, away, r.AwaitedStores())
		}
	}
	if partly == 0 {
		t.Error("the zone was never partly back")
	}
}

func TestALostZoneOfThreeCountsAgainWithTwo(t *testing.T) {
	r := sixStores().Apply(zonesOf("aaabbc"))
	r.ClusterVersion = protocol.MostOfAZone
	report := func(down bool, names ...string) {
		for _, name := range names {
			n := r.Node(name).CloneVT()
			n.Down = down
			r = r.Apply(&Command{Kind: &Command_Node{Node: n}})
		}
	}
	report(true, "s0", "s1", "s2")
	r = r.Apply(&Command{Kind: &Command_GiveUpZone{GiveUpZone: "a"}})
	if report(false, "s0"); !IsLost(r.Nodes, "a") {
		t.Error("one store has brought the zone back")
	}
	if report(false, "s1"); IsLost(r.Nodes, "a") || len(r.AwayZones()) > 0 {
		t.Errorf("two stores have not: %v", r.Nodes)
	}
}
