package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/metadata/roster"
)

func TestGroupsOutliveAnyOfLopsidedRacksWhileNodesComeAndGo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := founded(6, 5, 3, rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas"))
		change := func(n *roster.Node) {
			r, _ = settle(t, r.Apply(&roster.Command{Kind: &roster.Command_Node{Node: n}}))
			able, wanted := r.Able(config.Meta), r.WantedReplicas()
			for _, g := range r.Groups {
				holders := slices.DeleteFunc(slices.Clone(able), func(n *roster.Node) bool { return !g.Involves(n.Id) })
				if len(holders) != wanted || !roster.Outlive(holders, wanted, domain.Rack) && roster.Outlive(able, wanted, domain.Rack) {
					t.Fatalf("%v among %v, with %v", g, able, r.CellPlan)
				}
			}
		}
		metas := rapid.IntRange(10, 17).Draw(t, "metas")
		for id := 6; id <= metas; id++ {
			n := metaNode(id, 3)
			n.Rack = metaNode(rapid.SampledFrom([]int{1, 1, 1, 2, 2, 3, 4}).Draw(t, fmt.Sprint("rack of ", id)), 4).Rack
			change(n)
		}
		for range 4 {
			n := r.NodeByID(uint64(rapid.IntRange(1, metas).Draw(t, "lost or back"))).CloneVT()
			n.Down = !n.Down
			change(n)
		}
	})
}
