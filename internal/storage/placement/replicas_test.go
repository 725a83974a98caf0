package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

func metaNode(id, racks int) *roster.Node {
	return &roster.Node{Id: uint64(id), Name: fmt.Sprintf("meta-%02d", id), Role: string(config.Meta), Rack: fmt.Sprint("rack-", id%racks)}
}

// grown is a cluster that was founded with three meta nodes, and has more now.
func grown(shards, metas, racks int) *roster.Roster {
	r := founded(shards, 3, racks, 3)
	for id := 4; id <= metas; id++ {
		r = r.Apply(&roster.Command{Kind: &roster.Command_Node{Node: metaNode(id, racks)}})
	}
	return r
}

// settle carries out plan after plan, and counts the replicas that were copied.
func settle(t rapid.TB, r *roster.Roster) (_ *roster.Roster, copied int) {
	for range 5000 {
		if cells := placement.PlanCells(r); cells != nil {
			r = r.Apply(&roster.Command{Kind: &roster.Command_PlanCells{PlanCells: cells}})
			continue
		}
		moves := placement.PlanGroups(r, func(n *roster.Node) bool { return n.Down })
		if len(moves) == 0 {
			return r, copied
		}
		r = r.Apply(&roster.Command{Kind: &roster.Command_Moves{Moves: &roster.Moves{Moves: moves}}})
		for group, g := range r.Groups {
			if copied += len(g.Joining); len(g.Joining) > 1 || len(g.Leaving) > 1 {
				t.Fatalf("more than one replica moves at once: %v", g)
			}
			r = r.Apply(&roster.Command{Kind: &roster.Command_Progress{Progress: &roster.Progress{Group: uint32(group), Generation: g.Generation}}})
		}
	}
	t.Fatalf("the plans never end: %v", r)
	return nil, 0
}

func TestPlansEndWithGroupsThatOutliveARack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		metas, racks := rapid.IntRange(6, 20).Draw(t, "metas"), rapid.IntRange(1, 8).Draw(t, "racks")
		r := grown(rapid.IntRange(1, 40).Draw(t, "shards"), metas, racks)
		r = r.Apply(&roster.Command{Kind: &roster.Command_Replicas{Replicas: rapid.SampledFrom([]int32{3, 5}).Draw(t, "replicas")}})
		r, _ = settle(t, r)
		leaver := metaNode(rapid.IntRange(1, metas).Draw(t, "leaver"), racks)
		if leaver.Down = rapid.Bool().Draw(t, "dead"); leaver.Down {
			r = r.Apply(&roster.Command{Kind: &roster.Command_Node{Node: leaver}})
		} else {
			r = r.Apply(&roster.Command{Kind: &roster.Command_Drain{Drain: leaver.Name}})
		}
		r, _ = settle(t, r)
		able := r.Able(config.Meta)
		for group, g := range r.Groups {
			home := slices.DeleteFunc(slices.Clone(able), func(n *roster.Node) bool { return !r.InCell(n.Id, r.HomeOf(uint32(group))) })
			within := max(roster.Racks(home), min(roster.Racks(able), 3))
			holders := slices.DeleteFunc(slices.Clone(able), func(n *roster.Node) bool { return !g.Involves(n.Id) })
			if len(holders) != r.WantedReplicas() || len(g.Replicas) != len(holders) || roster.Racks(holders) < min(within, len(holders)) {
				t.Fatalf("%v among %v", g, able)
			}
			for _, n := range holders {
				inRack := slices.DeleteFunc(slices.Clone(holders), func(other *roster.Node) bool { return other.Rack != n.Rack })
				if racks >= 3 && metas > 2*racks+2 && 2*len(inRack) > len(holders) {
					t.Fatalf("%s has a majority of %v", n.Rack, g)
				}
			}
		}
	})
}

func TestThreeMetaNodesGrowEvenlyToThirty(t *testing.T) {
	r := grown(256, 30, 10).Apply(&roster.Command{Kind: &roster.Command_Replicas{Replicas: 5}})
	r, copied := settle(t, r)
	var holds, leads []int
	for _, n := range r.Nodes {
		holds = append(holds, r.GroupsOn(n.Id))
		leads = append(leads, len(slices.DeleteFunc(slices.Clone(r.Groups[1:]), func(g *roster.Group) bool { return g.Replicas[0] != n.Id })))
	}
	t.Logf("%d replicas copied; each node holds %v and leads %v", copied, holds, leads)
	if slices.Max(holds)-slices.Min(holds) > 2 || slices.Max(leads)-slices.Min(leads) > 2 {
		t.Error("that is not even")
	}
	if least := 257 * 5 * 27 / 30; copied > least*5/4 {
		t.Errorf("%d copies would have been enough", least)
	}
}
