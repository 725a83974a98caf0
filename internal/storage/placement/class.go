package placement

import (
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Staging slabs suit SSDs, and all others hard disks: see journal/hard-disks.md.
// That is a preference. A slab goes to the other class rather than wait for its own.

// suited returns the stores that a class's slabs should go to. Those are all, unless the stores of that class
// could hold a slab over as many racks and zones as all could.
func suited(current *roster.Roster, class config.Class) []*roster.Node {
	stores := current.WithRole(config.Store)
	otherClass := func(n *roster.Node) bool { return n.Class() != class }
	staying := slices.DeleteFunc(slices.Clone(stores), func(n *roster.Node) bool { return !n.Stays() })
	own := slices.DeleteFunc(slices.Clone(staying), otherClass)
	if len(own) < Copies || len(own) < len(staying) && !domain.SpanLike(roster.Paths(own), roster.Paths(staying)) {
		return stores
	}
	return slices.DeleteFunc(stores, otherClass)
}

// BulkStores returns the stores that packs, stripes and uploads should go to.
func BulkStores(current *roster.Roster) []*roster.Node { return suited(current, config.HDD) }

// SparesSSDs reports whether the cluster has SSDs, and hard disks that can take all but staging off them.
func SparesSSDs(current *roster.Roster) bool {
	return len(BulkStores(current)) < current.Count(config.Store)
}

// OnHardDisks reports whether packs, stripes and uploads go to hard disks.
func OnHardDisks(current *roster.Roster) bool {
	return slices.ContainsFunc(current.Nodes, (*roster.Node).GetHardDisk) && slices.ContainsFunc(BulkStores(current), (*roster.Node).GetHardDisk)
}

// ForStaging returns a Picker for staging slabs, with the same circuit breakers.
func (p *Picker) ForStaging() *Picker {
	return &Picker{rt: p.rt, roster: p.roster, breakers: p.breakers, class: config.SSD}
}

// Suits returns a test for the stores that have the right class for a slab. All pass it while too few of that class are up and have room.
func (p *Picker) Suits(code entry.Code) func(store string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.refresh(); p.suited == nil || !p.classSuffices(code) {
		return func(string) bool { return true }
	}
	current := p.ringsOf
	return func(store string) bool { return current.Node(store).Class() == p.class }
}

// classSuffices is called under the mutex.
func (p *Picker) classSuffices(code entry.Code) bool {
	return hasPlaces(code.Width(), p.suited.stores, p.caps(code), TakesSlabs)
}

// sharesByClass moves what the spared stores hold to the others, until those are crowded. Nothing moves the other way.
// Within each of the two, it divides fairly.
func sharesByClass(stores []Usage) []int64 {
	var spared, bulk []Usage
	var onSpared, room float64
	for _, s := range stores {
		if s.Spared {
			spared, onSpared = append(spared, s), onSpared+float64(s.StoredBytes)
		} else {
			bulk, room = append(bulk, s), room+crowdedAtPartOfDisk*s.size()-float64(s.StoredBytes)
		}
	}
	shift := func(s *Usage, bytes float64) {
		s.StoredBytes, s.FreeBytes = s.StoredBytes+int64(bytes), s.FreeBytes-int64(bytes)
	}
	if moved := min(onSpared, room); moved > 0 {
		for i := range spared {
			shift(&spared[i], -moved/onSpared*float64(spared[i].StoredBytes))
		}
		for i := range bulk {
			shift(&bulk[i], moved/room*(crowdedAtPartOfDisk*bulk[i].size()-float64(bulk[i].StoredBytes)))
		}
	}
	shares, left := make([]int64, len(stores)), map[bool][]int64{true: fairShares(spared), false: fairShares(bulk)}
	for i, s := range stores {
		shares[i], left[s.Spared] = left[s.Spared][0], left[s.Spared][1:]
	}
	return shares
}
