// Package placement chooses the stores for a slab's copies, and plans where the
// groups' replicas and the stores' bytes should move.
//
// The stores stand in a few fixed rings, in which neighbours are in different
// racks, and a slab goes to neighbours in one ring. So a cluster of n stores uses
// about 4n copysets instead of n³/6, and three disks that fail together rarely
// share a slab; yet each store has enough partners to be repaired from.
package placement

import (
	"cmp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// Copies is how many stores hold each slab.
	Copies = 3

	ringCount = 4
	// A store that was slow or failed is avoided for a while, and for longer each
	// time that it happens again soon.
	shortestAvoidance = time.Second
	longestAvoidance  = 16 * time.Second
)

// Picker knows the stores, and keeps a circuit breaker for each.
type Picker struct {
	rt       task.Runtime
	roster   func() *roster.Roster
	breakers *health.Breakers[string]

	mu      sync.Mutex
	ringsOf *roster.Roster
	rings   [ringCount][]*roster.Node
	// copiesPerRack goes with the rings.
	copiesPerRack int
}

// NewPicker returns a Picker over whatever roster is current.
func NewPicker(rt task.Runtime, current func() *roster.Roster) *Picker {
	return &Picker{rt: rt, roster: current, breakers: health.NewBreakers[string](rt, shortestAvoidance, longestAvoidance)}
}

// Avoid opens the circuit breakers of stores that were slow, or failed.
func (p *Picker) Avoid(stores ...string) { p.breakers.Trip(stores...) }

// Responsive reports whether a store is expected to answer promptly.
func (p *Picker) Responsive(store string) bool { return p.responsive(p.roster().Node(store)) }

func (p *Picker) responsive(n *roster.Node) bool { return n.Serving() && !p.breakers.IsOpen(n.Name) }

// Pick returns count responsive stores with room, to stand beside the kept ones
// in a slab of that code; or nil if there are not that many.
func (p *Picker) Pick(code entry.Code, count int, kept ...string) []string {
	return p.pick(code, count, kept, func(n *roster.Node) bool { return p.responsive(n) && n.TakesCopies() })
}

// PickWilling is Pick for one store, among those that are willing. It returns "" if there is none.
func (p *Picker) PickWilling(code entry.Code, kept []string, willing func(store string) bool) string {
	if stores := p.pick(code, 1, kept, func(n *roster.Node) bool { return p.responsive(n) && n.TakesCopies() && willing(n.Name) }); stores != nil {
		return stores[0]
	}
	return ""
}

// PickAround is Pick for a write that some stores keep waiting. Where several of those
// share a rack, the rest of that rack is likely silent too. And a store that was slow
// a while ago is a better hope than one that is silent now.
func (p *Picker) PickAround(code entry.Code, silent []string) []string {
	current, silentIn := p.roster(), map[string]int{}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(silent))) {
		silentIn[current.Node(name).GetRack()]++
	}
	for _, hopeful := range []func(*roster.Node) bool{
		func(n *roster.Node) bool { return silentIn[n.Rack] < 2 && p.responsive(n) },
		func(n *roster.Node) bool { return silentIn[n.Rack] < 2 },
		p.responsive,
		(*roster.Node).Serving,
	} {
		usable := func(n *roster.Node) bool { return TakesSlabs(n) && !slices.Contains(silent, n.Name) && hopeful(n) }
		if stores := p.pick(code, code.Width(), nil, usable); stores != nil {
			return stores
		}
	}
	return nil
}

// PickAny is the last resort after Pick: it tries stores that were slow, and then
// those said to be down. It returns nil only if too few disks have room.
func (p *Picker) PickAny(code entry.Code) []string {
	hasRoom := (*roster.Node).TakesCopies
	if stores := p.pick(code, code.Width(), nil, func(n *roster.Node) bool { return hasRoom(n) && n.Serving() }); stores != nil {
		return stores
	}
	return p.pick(code, code.Width(), nil, hasRoom)
}

func (p *Picker) pick(code entry.Code, count int, kept []string, usable func(*roster.Node) bool) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	ring := p.ring(p.rt.Random() % ringCount)
	if len(ring) == 0 {
		return nil
	}
	start := int(p.rt.Random() % uint64(len(ring)))
	chosen, inRack := slices.Clone(kept), map[string]int{}
	for _, name := range kept {
		inRack[p.ringsOf.Node(name).GetRack()]++
		if i := slices.IndexFunc(ring, func(n *roster.Node) bool { return n.Name == name }); i >= 0 {
			start = i
		}
	}
	// Racks are shared only as far as they must be.
	most := perRack(code, ring)
	if !code.Striped() {
		most = p.copiesPerRack
	}
	if slices.ContainsFunc(kept, func(name string) bool { return inRack[p.ringsOf.Node(name).GetRack()] > most }) {
		most = code.Width() // The stripe dates from when there was one rack, and must still be repaired.
	}
	for sharing := 1; sharing <= most; sharing++ {
		for i := range ring {
			n := ring[(start+i)%len(ring)]
			if inRack[n.Rack] < sharing && !slices.Contains(chosen, n.Name) && usable(n) {
				inRack[n.Rack]++
				if chosen = append(chosen, n.Name); len(chosen) == len(kept)+count {
					return chosen[len(kept):]
				}
			}
		}
	}
	return nil
}

func (p *Picker) ring(i uint64) []*roster.Node {
	if current := p.roster(); current != p.ringsOf {
		p.ringsOf, p.rings, p.copiesPerRack = current, [ringCount][]*roster.Node{}, copiesPerRack(current)
	}
	if p.rings[i] == nil {
		place := func(n *roster.Node) uint64 { return xxhash.Sum64String(n.Name + "/" + strconv.FormatUint(i, 10)) }
		stores := p.ringsOf.WithRole(config.Store)
		slices.SortFunc(stores, func(a, b *roster.Node) int { return cmp.Compare(place(a), place(b)) })
		p.rings[i] = roster.AlternateRacks(stores)
	}
	return p.rings[i]
}

// copiesPerRack keeps a slab from lying wholly in one rack, however slow the others
// are: a write may wait, but must outlive the rack. Only a cluster of fewer than
// three racks, which cannot promise that, goes on in the last one that is up.
func copiesPerRack(current *roster.Roster) int {
	stores := slices.DeleteFunc(current.WithRole(config.Store), func(n *roster.Node) bool { return !n.InService() })
	if roster.Racks(stores) >= Copies || roster.Racks(slices.DeleteFunc(stores, func(n *roster.Node) bool { return !TakesSlabs(n) })) > 1 {
		return Copies - 1
	}
	return Copies
}
