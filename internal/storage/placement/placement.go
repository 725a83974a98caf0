package placement

import (
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// Copies is how many stores hold each slab.
	Copies = 3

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
	// class is the one that its slabs suit.
	class config.Class

	mu      sync.Mutex
	ringsOf *roster.Roster
	// suited is nil if all stores are.
	all, suited *rings
	// copyCaps go with the rings.
	copyCaps domain.Counts
}

// NewPicker returns a Picker over whatever roster is current, for all but staging slabs.
func NewPicker(rt task.Runtime, current func() *roster.Roster) *Picker {
	return &Picker{rt: rt, roster: current, class: config.HDD, breakers: health.NewBreakers[string](rt, shortestAvoidance, longestAvoidance)}
}

// Avoid opens the circuit breakers of stores that were slow, or failed.
func (p *Picker) Avoid(stores ...string) { p.breakers.Trip(stores...) }

// Responsive reports whether a store is expected to answer promptly.
func (p *Picker) Responsive(store string) bool { return p.responsive(p.roster().Node(store)) }

func (p *Picker) responsive(n *roster.Node) bool { return n.Serving() && !p.breakers.IsOpen(n.Name) }

// Pick returns count responsive stores with room, to stand beside the kept ones
// in a slab of that code; or nil if there are not that many. A store's being slow is no reason for it to leave the slab's class.
func (p *Picker) Pick(code entry.Code, count int, kept ...string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pickFrom(p.choices(code)[0], code, count, kept, p.ready)
}

// PickApart is Pick for a whole slab that had better do without some stores, and those of a later list even more. That never spreads it worse.
func (p *Picker) PickApart(code entry.Code, shunned ...[]string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pickFrom(p.choices(code)[0], code, code.Width(), nil, p.ready, shunned...)
}

func (p *Picker) ready(n *roster.Node) bool { return p.responsive(n) && n.TakesCopies() }

// PickAfterFailure is Pick for a write that a store has failed. It takes the other class if it must, as the roster may not know yet of a dead or full store.
func (p *Picker) PickAfterFailure(code entry.Code) []string {
	return p.pick(code, code.Width(), nil, p.ready)
}

// PickWilling is Pick for one store, among those that are willing. It returns "" if there is none.
func (p *Picker) PickWilling(code entry.Code, kept []string, willing func(store string) bool) string {
	if stores := p.pick(code, 1, kept, func(n *roster.Node) bool { return p.ready(n) && willing(n.Name) }); stores != nil {
		return stores[0]
	}
	return ""
}

// PickAround is Pick for a write that some stores keep waiting. Where several of those
// share a rack or a zone, the rest of that is likely silent too. And a store that was slow
// a while ago is a better hope than one that is silent now.
func (p *Picker) PickAround(code entry.Code, silent []string) []string {
	paths := p.roster().PathsOf(slices.Compact(slices.Sorted(slices.Values(silent))))
	elsewhere := func(n *roster.Node) bool {
		beside := n.Path().Beside(paths)
		return beside[domain.Rack] < 2 && (n.Zone == "" || beside[domain.Zone] < 2)
	}
	usable := func(hopeful test) test {
		return func(n *roster.Node) bool { return TakesSlabs(n) && !slices.Contains(silent, n.Name) && hopeful(n) }
	}
	return p.pick(code, code.Width(), nil,
		usable(func(n *roster.Node) bool { return elsewhere(n) && p.responsive(n) }),
		usable(elsewhere),
		usable(p.responsive),
		usable((*roster.Node).Serving))
}

// PickAny is the last resort after Pick: it tries stores that were slow, and then
// those said to be down. It returns nil only if too few disks have room.
func (p *Picker) PickAny(code entry.Code) []string {
	return p.pick(code, code.Width(), nil, TakesSlabs, (*roster.Node).TakesCopies)
}

// test says whether a store may be picked.
type test = func(*roster.Node) bool

// pick goes by the first test that enough stores pass. It tries all tests within the slab's class before it looks beyond that.
func (p *Picker) pick(code entry.Code, count int, kept []string, tests ...test) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, from := range p.choices(code) {
		for _, usable := range tests {
			if stores := p.pickFrom(from, code, count, kept, usable); stores != nil {
				return stores
			}
		}
	}
	return nil
}

// All that follows is called under the mutex.

// choices returns where to look for a slab's stores, the best first.
func (p *Picker) choices(code entry.Code) [][]*rings {
	switch p.refresh(); {
	case p.suited == nil:
		return [][]*rings{{p.all}}
	case p.classSuffices(code):
		return [][]*rings{{p.suited}, {p.suited, p.all}}
	}
	return [][]*rings{{p.suited, p.all}}
}

func (p *Picker) pickFrom(from []*rings, code entry.Code, count int, kept []string, usable test, shunned ...[]string) []string {
	var order []*roster.Node
	for _, r := range from {
		order = r.appendTurn(order, p.rt, code, kept)
	}
	for _, names := range shunned {
		order = putLast(order, names)
	}
	chosen, paths, caps := slices.Clone(kept), p.ringsOf.PathsOf(kept), p.caps(code)
	for level, most := range domain.Fullest(paths) {
		if most > caps[level] {
			caps[level] = domain.Uncapped // The slab dates from a time of fewer zones or racks, and must still be repaired.
		}
	}
	// Domains are shared only as far as they must be.
	for range count {
		var best *roster.Node
		var least domain.Counts
		ideal := p.leastBeside(paths)
		for _, n := range order {
			beside := n.Path().Beside(paths)
			if (best == nil || domain.Compare(beside, least) < 0) && beside.Below(caps) && !slices.Contains(chosen, n.Name) && usable(n) {
				if best, least = n, beside; least == ideal {
					break
				}
			}
		}
		if best == nil {
			return nil
		}
		chosen, paths = append(chosen, best.Name), append(paths, best.Path())
	}
	return chosen[len(kept):]
}

func putLast(order []*roster.Node, names []string) []*roster.Node {
	var last []*roster.Node
	first := slices.DeleteFunc(order, func(n *roster.Node) bool {
		named := slices.Contains(names, n.Name)
		if named {
			last = append(last, n)
		}
		return named
	})
	return append(first, last...)
}

// leastBeside is what no store can better: a host to itself, in one of the emptiest zones and racks. It ends the search early.
func (p *Picker) leastBeside(paths []domain.Path) (least domain.Counts) {
	for _, level := range []domain.Level{domain.Zone, domain.Rack} {
		least[level] = domain.Emptiest(paths, level, p.all.domains[level])
	}
	return least
}

func (p *Picker) caps(code entry.Code) domain.Counts {
	if code.Striped() {
		return stripeCaps(code, p.all.stores)
	}
	return p.copyCaps
}

func (p *Picker) refresh() {
	current := p.roster()
	if current == p.ringsOf {
		return
	}
	p.ringsOf, p.all, p.copyCaps = current, p.all.of(current.WithRole(config.Store)), copyCaps(current)
	if stores := suited(current, p.class); len(stores) < len(p.all.stores) {
		p.suited = p.suited.of(stores)
	} else {
		p.suited = nil
	}
}
