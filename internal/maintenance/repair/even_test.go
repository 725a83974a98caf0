package repair

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// seeded is a runtime whose random numbers repeat.
type seeded struct {
	task.Runtime
	*rand.Rand
}

func (s seeded) Random() uint64 { return s.Uint64() }

// warehouse is one shard's records, with no cluster around them.
type warehouse struct {
	roster *roster.Roster
	picker *placement.Picker
	slabs  []*catalog.Slab
}

// newWarehouse has stripes of many sizes on all stores but the first, which is new.
func newWarehouse(stores, racks int) *warehouse {
	w, random := &warehouse{roster: &roster.Roster{}}, seeded{task.System(), rand.New(rand.NewPCG(1, 1))}
	for i := range stores {
		w.roster.Nodes = append(w.roster.Nodes, &roster.Node{Name: fmt.Sprintf("store-%03d", i), Role: string(config.Store), Rack: fmt.Sprint(i % racks)})
	}
	whole := w.roster
	w.roster, w.picker = &roster.Roster{Nodes: whole.Nodes[1:]}, placement.NewPicker(random, func() *roster.Roster { return w.roster })
	for i := range uint64(3000) {
		slab := &catalog.Slab{Id: entry.NewID(1, i+1), Kind: catalog.SlabKind_SLAB_KIND_PACK, Code: placement.ColdCode(w.roster), Length: 1 << (20 + random.IntN(6))}
		for id, store := range w.picker.Pick(slab.Code, slab.Code.Width()) {
			slab.Copies = append(slab.Copies, &catalog.Copy{Store: store, Id: uint32(id)})
		}
		w.slabs = append(w.slabs, slab)
	}
	w.roster = whole
	return w
}

func (w *warehouse) usages() (usages []placement.Usage) {
	stored := map[string]int64{}
	for _, slab := range w.slabs {
		for _, held := range slab.Copies {
			stored[held.Store] += slab.Length
		}
	}
	for _, n := range w.roster.Nodes {
		usages = append(usages, placement.Usage{Store: n.Name, Domain: n.Rack, StoredBytes: stored[n.Name], FreeBytes: 64<<30 - stored[n.Name]})
	}
	return usages
}

// carryOut scans and moves until a round is over, and returns the bytes moved.
func (w *warehouse) carryOut(t *testing.T, round placement.Round) (moved int64) {
	for more := true; more; {
		plan := newMovePlan(w.roster, w.picker, round)
		for _, slab := range w.slabs {
			plan.consider(slab)
		}
		for _, m := range plan.moves {
			if bins := round.GivingBins(m.from.Store, 1); round.Gives(m.from.Store, m.slab.Id, m.slab.Length) && !bins.Has(m.slab.Id) {
				t.Fatalf("a scan would not have found slab %d on %s", m.slab.Id, m.from.Store)
			}
			if slices.Contains(m.slab.Stores(), m.to) || roster.Racks(w.roster.Nodes) > 1 &&
				w.roster.Node(m.to).Path().Beside(w.roster.PathsOf(keptBeside(m.slab, m.from)))[domain.Rack] >= m.slab.Code.FailuresTolerated() {
				t.Fatalf("%s, or its rack, cannot take another fragment of %v", m.to, m.slab)
			}
			m.from.Store, moved = m.to, moved+m.slab.Length
		}
		more = plan.cutShort
	}
	return moved
}

func TestStripesAreEvenedOutBySize(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]int{{7, 7}, {8, 4}, {9, 3}, {10, 10}, {10, 1}, {10, 5}, {12, 3}, {12, 4}, {13, 3}, {14, 4}, {40, 10}, {100, 20}} {
		t.Run(fmt.Sprint(shape[0], " stores in ", shape[1], " racks"), func(t *testing.T) {
			w := newWarehouse(shape[0], shape[1])
			first := placement.PlanRebalance(nil, w.usages())
			var moved int64
			round := first
			for ; len(round.Imbalances) > 0 && round.Round < 30; round = placement.PlanRebalance(round, w.usages()) {
				moved += w.carryOut(t, placement.NewRound(round))
			}
			if len(round.Imbalances) > 0 || moved > placement.Surplus(first) {
				t.Errorf("%d rounds moved %d bytes, where %d had to", round.Round, moved, placement.Surplus(first))
			}
			// The new store had nothing, so its first imbalance is its share.
			if got, share := w.usages()[0].StoredBytes, -first.Imbalances[0].SurplusBytes; got < share*85/100 {
				t.Errorf("the new store got %d %% of its share", 100*got/share)
			}
		})
	}
}
