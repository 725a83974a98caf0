package placement

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A store's neighbours in all rings share the work of rebuilding it, so twice the rings take half the time. But they also
// make twice the sets of disks whose joint failure loses something. A stripe outlives one more failure than three copies
// do, and its rebuilding reads seven times as much, so stripes get more rings. See journal/rebuilds.md.
const (
	leastRings = 4

	storesPerRingOfCopies, mostRingsOfCopies   = 40, 80
	storesPerRingOfStripes, mostRingsOfStripes = 4, 768
	// From so many stores on, a ring is cut into stripes that do not overlap. Its neighbours then
	// share a rebuild as evenly, with a quarter of the sets that must not fail together.
	storesForCutRings = 60
)

// ringsFor returns how many rings a code's slabs use, and how far apart they may begin in one.
func ringsFor(code entry.Code, stores int) (count, step int) {
	if code.Striped() && stores >= storesForCutRings {
		return min(stores/storesPerRingOfStripes, mostRingsOfStripes), code.Width()
	}
	return min(max(stores/storesPerRingOfCopies, leastRings), mostRingsOfCopies), 1
}

// rings are fixed orders of some stores. Each is made when it is first needed, and holds their indexes.
type rings struct {
	stores []*roster.Node
	orders map[uint64][]int32
	// domains counts those that the stores stand in.
	domains domain.Counts
}

// of returns the rings of a later roster's stores. Most changes of the roster move no store, and leave the orders as they are.
// The receiver may be nil.
func (r *rings) of(stores []*roster.Node) *rings {
	if r != nil && slices.EqualFunc(r.stores, stores, func(a, b *roster.Node) bool { return a.Name == b.Name && a.Path() == b.Path() }) {
		return &rings{stores, r.orders, r.domains}
	}
	return &rings{stores, map[uint64][]int32{}, domain.Distinct(roster.Paths(stores))}
}

// appendTurn goes once round one of them, from the last kept store or from a random start.
func (r *rings) appendTurn(to []*roster.Node, rt task.Runtime, code entry.Code, kept []string) []*roster.Node {
	if len(r.stores) == 0 {
		return to
	}
	count, step := ringsFor(code, len(r.stores))
	ring := r.order(rt.Random() % uint64(count))
	start := int(rt.Random()%uint64(len(ring))) / step * step
	for _, name := range slices.Backward(kept) {
		if i := slices.IndexFunc(ring, func(store int32) bool { return r.stores[store].Name == name }); i >= 0 {
			start = i
			break
		}
	}
	to = slices.Grow(to, len(ring))
	for _, part := range [][]int32{ring[start:], ring[:start]} {
		for _, store := range part {
			to = append(to, r.stores[store])
		}
	}
	return to
}

func (r *rings) order(ring uint64) []int32 {
	if r.orders[ring] == nil {
		order, places := make([]int32, len(r.stores)), make([]uint64, len(r.stores))
		for i, n := range r.stores {
			order[i], places[i] = int32(i), xxhash.Sum64String(n.Name+"/"+strconv.FormatUint(ring, 10))
		}
		slices.SortFunc(order, func(a, b int32) int { return cmp.Compare(places[a], places[b]) })
		r.orders[ring] = domain.Alternate(order, func(store int32) domain.Path { return r.stores[store].Path() })
	}
	return r.orders[ring]
}
