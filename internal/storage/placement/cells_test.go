package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

func recorded(r *roster.Roster, n *roster.Node) *roster.Roster {
	return r.Apply(&roster.Command{Kind: &roster.Command_Node{Node: n}})
}

// founded has its groups in a ring over all meta nodes, as has any cluster from before there were cells.
func founded(shards, metas, racks, replicas int) *roster.Roster {
	cluster := config.Cluster{Shards: shards, Replicas: replicas}
	for id := 1; id <= metas; id++ {
		n := metaNode(id, racks)
		cluster.Founders = append(cluster.Founders, config.Founder{ID: n.Id, Name: n.Name, Role: config.Meta, Rack: n.Rack})
	}
	return roster.Founding(cluster)
}

func requireAllAtHome(t rapid.TB, r *roster.Roster) {
	able, replicas := r.Able(config.Meta), r.WantedReplicas()
	for group, g := range r.Groups {
		holders := slices.DeleteFunc(slices.Clone(able), func(n *roster.Node) bool { return !g.Involves(n.Id) })
		if len(holders) != replicas || r.AwayFromHome(uint32(group), g.Replicas) > 0 || r.CellOf(uint32(group)) != r.HomeOf(uint32(group)) {
			t.Fatalf("group %d is %v under %v", group, g, r.CellPlan)
		}
		if roster.Outlive(able, replicas, domain.Rack) && !roster.Outlive(holders, replicas, domain.Rack) {
			t.Fatalf("group %d would stop with a rack: %v", group, holders)
		}
	}
}

func TestGroupsEndUpInTheirCellsHoweverNodesComeAndGo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		racks, next := rapid.IntRange(1, 6).Draw(t, "racks"), rapid.IntRange(5, 17).Draw(t, "metas")
		r, _ := settle(t, founded(rapid.IntRange(1, 16).Draw(t, "shards"), next, racks, rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")))
		if want := min(next/placement.CellNodes, r.Shards()); int(r.Cells()) != want {
			t.Fatalf("even racks allow %d cells: %v", want, r.CellPlan)
		}
		for range 8 {
			switch requireAllAtHome(t, r); rapid.IntRange(0, 3).Draw(t, "step") {
			case 0, 1:
				next++
				n := metaNode(next, racks)
				n.Rack = fmt.Sprint("rack-", rapid.IntRange(0, racks).Draw(t, "rack"))
				r = recorded(r, n)
			case 2:
				r = r.Apply(&roster.Command{Kind: &roster.Command_Drain{Drain: rapid.SampledFrom(r.Nodes).Draw(t, "leaver").Name}})
			default:
				r = r.Apply(&roster.Command{Kind: &roster.Command_Replicas{Replicas: int32(8 - r.WantedReplicas())}})
			}
			r, _ = settle(t, r)
		}
	})
}

func TestCellsFormGrowAndShrinkWithFewCopies(t *testing.T) {
	r := founded(64, 25, 3, 5)
	step := func(what string, cells uint32, mostCopies int) {
		var copied int
		r, copied = settle(t, r)
		t.Logf("%s: %d replicas copied", what, copied)
		if requireAllAtHome(t, r); r.Cells() != cells || copied > mostCopies {
			t.Errorf("%s: %d cells, after %d copies", what, r.Cells(), copied)
		}
	}
	step("forming", 5, 120)
	r = recorded(r, metaNode(26, 3))
	step("one node more", 5, 25) // It takes a sixth of its cell's replicas, and the cell takes two more shards.
	r = r.Apply(&roster.Command{Kind: &roster.Command_Drain{Drain: "meta-14"}})
	step("another one less", 5, 40)
	for id := 27; id <= 31; id++ {
		r = recorded(r, metaNode(id, 3))
	}
	step("five more", 6, 55)
	r = r.Apply(&roster.Command{Kind: &roster.Command_Drain{Drain: "meta-07"}})
	step("one less", 5, 90)
}

func TestACellBorrowsNodesWhileOneOfItsOwnIsLost(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for id := 1; id <= 10; id++ {
			before, _ := settle(t, founded(16, 10, 3, replicas))
			lost := metaNode(id, 3)
			lost.Down = true
			r, copied := settle(t, recorded(before, lost))
			if r.CellPlan != before.CellPlan || r.GroupsOn(lost.Id) > 0 || copied > before.GroupsOn(lost.Id)*3/2 {
				t.Errorf("without %s, %d replicas were copied, and the cells are %v", lost.Name, copied, r.CellPlan)
			}
			r, _ = settle(t, recorded(r, metaNode(id, 3)))
			requireAllAtHome(t, r)
		}
	}
}
