package placement

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Forecast plays a drain or a rebuild through on paper. The sum of the free space says little: a
// store may hold only one copy of a slab, and a rack or a zone only a few.
type Forecast struct {
	planned *roster.Roster
	stores  []*roster.Node
	widest  entry.Code
	room    map[string]int64
}

// NewForecast takes a roster with the drains in it, and the room of the stores that may take copies.
func NewForecast(planned *roster.Roster, room map[string]int64) *Forecast {
	away := func(store string) bool { return !planned.Node(store).Serving() }
	return &Forecast{planned: planned, stores: planned.WithRole(config.Store), widest: LastingCode(planned, away), room: room}
}

// Move finds a place for a slab's copy on a draining store. Each copy has so many bytes. It
// reports false if all stores that could take it lack the room.
func (f *Forecast) Move(code entry.Code, stores []string, from string, bytes int64) bool {
	kept := slices.DeleteFunc(slices.Clone(stores), func(store string) bool { return store == from })
	if code <= f.widest {
		return f.place(code, kept, 1, bytes)
	}
	draining := func(store string) bool { return f.planned.Node(store).Draining() }
	if stores[slices.IndexFunc(stores, draining)] != from {
		return true // A stripe is rewritten only once.
	}
	for _, store := range kept {
		f.room[store] += bytes
	}
	return f.place(f.widest, nil, f.widest.Width(), bytes*int64(code.Needed())/int64(f.widest.Needed()))
}

func (f *Forecast) place(code entry.Code, kept []string, count int, bytes int64) bool {
	caps, paths := Caps(f.planned, code), []domain.Path(nil)
	for _, store := range kept {
		if n := f.planned.Node(store); !n.Draining() {
			paths = append(paths, n.Path())
		}
	}
	for range count {
		var roomiest *roster.Node
		for _, n := range f.stores {
			if hasReserve(n) && (roomiest == nil || f.room[n.Name] > f.room[roomiest.Name]) && n.Path().Beside(paths).Below(caps) && !slices.Contains(kept, n.Name) {
				roomiest = n
			}
		}
		if roomiest == nil {
			return true // It waits for a store that is down, not for room.
		}
		if f.room[roomiest.Name] -= bytes; f.room[roomiest.Name] < 0 {
			return false
		}
		kept, paths = append(kept, roomiest.Name), append(paths, roomiest.Path())
	}
	return true
}

// Add books the room for a new slab of which each copy has so many bytes. If that does not fit now, it books nothing and reports false.
func (f *Forecast) Add(code entry.Code, bytes int64) bool {
	var taken []*roster.Node
	var paths []domain.Path
	caps, roomiestFirst := Caps(f.planned, code), slices.Clone(f.stores)
	if code.Striped() {
		roomiestFirst = BulkStores(f.planned)
	}
	slices.SortStableFunc(roomiestFirst, func(a, b *roster.Node) int { return cmp.Compare(f.room[b.Name], f.room[a.Name]) })
	for _, n := range roomiestFirst {
		if len(taken) < code.Width() && TakesSlabs(n) && f.room[n.Name] >= bytes && n.Path().Beside(paths).Below(caps) {
			taken, paths = append(taken, n), append(paths, n.Path())
		}
	}
	if len(taken) < code.Width() {
		return false
	}
	for _, n := range taken {
		f.room[n.Name] -= bytes
	}
	return true
}

// LeavesRoom reports whether enough stores still have room for a user's write.
func (f *Forecast) LeavesRoom() bool {
	return hasPlaces(Copies, f.stores, copyCaps(f.planned), func(n *roster.Node) bool { return hasReserve(n) && f.room[n.Name] > 0 })
}
