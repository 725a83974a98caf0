package placement

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// play runs a script on racks that have the given numbers of stores.
func play(t *testing.T, racks []int, script func(*Picker, *roster.Roster)) {
	t.Helper()
	var cluster config.Cluster
	for rack, stores := range racks {
		for i := range stores {
			cluster.Founders = append(cluster.Founders, config.Founder{Name: fmt.Sprint(rack, "-", i), Role: config.Store, Rack: fmt.Sprint(rack)})
		}
	}
	nodes := roster.Founding(cluster)
	if err := sim.NewWorld(1).Run(func(p *sim.Process) {
		script(NewPicker(p, func() *roster.Roster { return nodes }), nodes)
	}); err != nil {
		t.Fatal(err)
	}
}

func racksOf(nodes *roster.Roster, stores []string) int {
	racks := map[string]bool{}
	for _, store := range stores {
		racks[nodes.Node(store).Rack] = true
	}
	return len(racks)
}

func TestFourHundredStoresShareTheLoadInFewCopySets(t *testing.T) {
	for _, racks := range [][]int{
		slices.Repeat([]int{20}, 20), slices.Repeat([]int{1}, 400), {400}, {200, 200}, {134, 133, 133},
		{200, 100, 100}, {160, 80, 80, 40, 40},
	} {
		play(t, racks, func(p *Picker, nodes *roster.Roster) {
			const slabs = 20_000
			sets, load, busiest := map[[Copies]string]bool{}, map[string]int{}, 0
			for range slabs {
				stores := slices.Compact(slices.Sorted(slices.Values(p.Pick(entry.Code_CODE_COPIES, Copies))))
				if len(stores) != Copies || racksOf(nodes, stores) != min(len(racks), Copies) {
					t.Errorf("%v: picked %v", racks, stores)
					return
				}
				sets[[Copies]string(stores)] = true
				for _, store := range stores {
					load[store]++
					busiest = max(busiest, load[store])
				}
			}
			rings, _ := ringsFor(entry.Code_CODE_COPIES, 400)
			if mean := slabs * Copies / 400; len(sets) > rings*400 || len(load) < 400 || busiest > 2*mean {
				t.Errorf("%v: %d copy sets on %d stores; the busiest has %d copies, and the mean is %d", racks, len(sets), len(load), busiest, mean)
			}
		})
	}
}

func TestAReplacementGoesToTheRackThatLacksACopy(t *testing.T) {
	play(t, []int{5, 5, 5}, func(p *Picker, nodes *roster.Roster) {
		for range 100 {
			if kept := p.Pick(entry.Code_CODE_COPIES, Copies)[:2]; racksOf(nodes, append(p.Pick(entry.Code_CODE_COPIES, 1, kept...), kept...)) != Copies {
				t.Errorf("a copy was put in the rack of one of %v", kept)
			}
		}
	})
}

func TestSlowAndDownStoresAreALastResortAndFullOnesNone(t *testing.T) {
	play(t, []int{1, 1, 1}, func(p *Picker, nodes *roster.Roster) {
		expect := func(when string, picked, pickedAtLast int) {
			if got, atLast := len(p.Pick(entry.Code_CODE_COPIES, Copies)), len(p.PickAny(entry.Code_CODE_COPIES)); got != picked || atLast != pickedAtLast {
				t.Errorf("%s: Pick gave %d, and PickAny %d", when, got, atLast)
			}
		}
		store := nodes.Nodes[0]
		for _, seconds := range []time.Duration{1, 2, 4, 8, 16, 16} {
			p.Avoid(store.Name)
			task.Sleep(context.Background(), p.rt, seconds*time.Second-time.Millisecond)
			expect("while avoided", 0, Copies)
			task.Sleep(context.Background(), p.rt, time.Millisecond)
			expect("afterwards", Copies, Copies)
		}
		store.Down = true
		expect("down", 0, Copies)
		store.Down, store.Disk = false, roster.Disk_DISK_FULL
		expect("full", 0, 0)
	})
}

func TestSlowRacksDoNotLeaveAllCopiesInOne(t *testing.T) {
	play(t, []int{3, 3, 3}, func(p *Picker, nodes *roster.Roster) {
		for _, n := range nodes.Nodes {
			if n.Rack != "0" {
				p.Avoid(n.Name)
			}
		}
		if stores := p.Pick(entry.Code_CODE_COPIES, Copies); stores != nil {
			t.Errorf("picked %v", stores)
		}
		if stores := p.Pick(entry.Code_CODE_COPIES, 1, "0-0", "0-1"); stores != nil {
			t.Errorf("picked %v for a repair", stores)
		}
		if stores := p.PickAny(entry.Code_CODE_COPIES); racksOf(nodes, stores) != Copies {
			t.Errorf("the last resort is %v", stores)
		}
	})
}
