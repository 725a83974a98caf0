package witness

import (
	"fmt"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/domain"
)

func storesInRacks(count, racks int) (stores []Candidate) {
	for i := range count {
		stores = append(stores, Candidate{Name: fmt.Sprintf("%03d", i), Path: domain.Path{"", fmt.Sprint(i % racks)}})
	}
	return stores
}

func seatsOf(store Candidate, panels ...[]string) (count int) {
	for _, panel := range panels {
		count += oneIf(slices.Contains(panel, store.Name))
	}
	return count
}

// replan chooses each cell's panel in turn, until none changes, and counts the stores that took a seat.
func replan(t *testing.T, panels [][]string, stores []Candidate) (seated int) {
	for range 10 {
		before := seated
		for cell, old := range panels {
			for i, store := range stores {
				stores[i].OtherSeats = seatsOf(store, panels...) - seatsOf(store, old)
			}
			panels[cell] = Choose(old, stores)
			seated += len(slices.DeleteFunc(slices.Clone(panels[cell]), func(name string) bool { return slices.Contains(old, name) }))
		}
		if seated == before {
			return seated
		}
	}
	t.Fatalf("the panels never settle: %v", panels)
	return 0
}

func TestCellsShareTheStoresEvenlyAndReplaceOnlyADeadOne(t *testing.T) {
	for _, of := range []struct{ cells, stores, racks int }{{2, 18, 3}, {2, 18, 4}, {5, 45, 7}, {5, 20, 4}, {5, 400, 20}, {12, 60, 3}} {
		stores, panels := storesInRacks(of.stores, of.racks), make([][]string, of.cells)
		replan(t, panels, stores)
		for _, store := range stores {
			if seats := seatsOf(store, panels...); (seats-1)*of.stores >= of.cells*LargestPanel {
				t.Errorf("%+v: %s has %d seats", of, store.Name, seats)
			}
		}
		stores[0].Fitness = Gone
		if vacant, seated := seatsOf(stores[0], panels...), replan(t, panels, stores); seated > 2*vacant || seatsOf(stores[0], panels...) > 0 {
			t.Errorf("%+v: %d stores took %d seats: %v", of, seated, vacant, panels)
		}
		if slices.ContainsFunc(panels, func(panel []string) bool { return !IsSound(panel, stores) }) {
			t.Errorf("%+v: %v", of, panels)
		}
	}
}

func TestHardDisksWitnessOnlyWhileTheOthersAreTooFew(t *testing.T) {
	stores := storesInRacks(12, 3)
	for i := range stores[:9] {
		stores[i].HardDisk = true
	}
	var panel []string
	for _, step := range []struct {
		last Fitness
		size int
	}{{Fit, 5}, {Slow, 5}, {Gone, 9}, {Fit, 5}, {Leaving, 9}} {
		stores[11].Fitness, stores[10].OtherSeats = step.last, 4
		panel = Choose(panel, stores)
		if len(panel) != step.size || !slices.Contains(panel, "010") || slices.Contains(panel, "011") != (step.size == 5) || !IsSound(panel, stores) {
			t.Errorf("%+v: %v", step, panel)
		}
	}
}
