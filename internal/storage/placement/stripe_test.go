package placement

import (
	"slices"
	"testing"

	"fernhill.example/quarry/internal/metadata/roster"
)

func TestStripesAreAsWideAsOutlivesARack(t *testing.T) {
	alone := func(stores int) []int { return slices.Repeat([]int{1}, stores) }
	for want, clusters := range map[string][][]int{
		"3 copies": {alone(5), {5}, {20, 20}, {20, 2, 1}},
		"4+2":      {alone(6), alone(8), {8}, {2, 2, 2}, {20, 20, 2}, {20, 2, 1, 1}},
		"6+3":      {alone(9), alone(40), {9}, {3, 3, 3}, {20, 20, 3}, {20, 2, 2, 2}},
	} {
		for _, racks := range clusters {
			play(t, racks, func(p *Picker, nodes *roster.Roster) {
				code := ColdCode(nodes)
				if code.Label() != want {
					t.Errorf("racks of %v: %s, want %s", racks, code.Label(), want)
				}
				for i := 0; i < 100 && code.Striped(); i++ {
					stores := p.Pick(code, code.Width())
					if len(stores) == code.Width() { // Then one is replaced, as by repair.
						stores = append(stores[1:], p.Pick(code, 1, stores[1:]...)...)
					}
					inRack := make([]int, len(racks))
					for _, name := range stores {
						inRack[slices.Index(rackNames(nodes), nodes.Node(name).Rack)]++
					}
					distinct := len(slices.Compact(slices.Sorted(slices.Values(stores))))
					if distinct != code.Width() || len(racks) > 1 && slices.Max(inRack) > code.FailuresTolerated() {
						t.Errorf("racks of %v: %s on %v", racks, want, stores)
					}
				}
			})
		}
	}
}

func rackNames(nodes *roster.Roster) (names []string) {
	for _, n := range nodes.Nodes {
		names = append(names, n.Rack)
	}
	return slices.Compact(names)
}

func TestNoFragmentIsRepairedIntoAFullRack(t *testing.T) {
	play(t, []int{4, 4, 3}, func(p *Picker, nodes *roster.Roster) {
		code := ColdCode(nodes)
		kept := slices.DeleteFunc(p.Pick(code, code.Width()), func(name string) bool { return name == "2-0" })
		nodes.Node("2-0").Down = true
		if stores := p.Pick(code, 1, kept...); stores != nil {
			t.Errorf("%v would be the fourth in its rack", stores)
		}
		if narrower := ColdCode(nodes); narrower.Label() != "4+2" {
			t.Errorf("with a store down, new stripes are %s", narrower.Label())
		}
	})
}
