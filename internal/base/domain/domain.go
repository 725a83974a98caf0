// Package domain counts how the members of a set, such as a slab's copies, a group's replicas or a panel's
// stores, lie over the failure domains: zones, the racks in those, and the hosts in those.
//
// The domains nest. So whoever takes one member after another while the caps allow it gets as many as
// any other choice would, and never has to take one back.
package domain

import (
	"cmp"
	"math"
	"slices"
)

// Level is a kind of failure domain.
type Level int

// The levels, from the outermost.
const (
	Zone Level = iota
	Rack
	Host
	levels
)

// String returns the level's name as operators know it.
func (l Level) String() string { return [levels]string{"zone", "rack", "host"}[l] }

// Enough is how many domains it takes for one of them to be spared: two must be left for a majority.
const Enough = 3

// Path says where a node stands. The zone is empty in a cluster without zones.
type Path [levels]string

// at returns the path of the domain at a level.
func (p Path) at(level Level) Path {
	clear(p[level+1:])
	return p
}

// Counts has a number of members for each level.
type Counts [levels]int

// Uncapped is the cap of a level whose domains may have any number.
const Uncapped = math.MaxInt

// Caps returns how many members a zone, a rack and so a host may have.
func Caps(inZone, inRack int) Counts { return Counts{inZone, inRack, inRack} }

// MinorityCaps leaves a majority of so many members outside each zone and rack, where the paths lie in enough of those.
func MinorityCaps(paths []Path, members int) Counts {
	at := func(level Level) int {
		if Count(paths, level) >= Enough {
			return members / 2
		}
		return members
	}
	return Caps(at(Zone), at(Rack))
}

// Beside counts the others that share a path's zone, its rack and its host.
func (p Path) Beside(others []Path) (shared Counts) {
	for i := range others {
		for level := Zone; level < levels && others[i][level] == p[level]; level++ {
			shared[level]++
		}
	}
	return shared
}

// Below reports whether there is room for one more at every level.
func (c Counts) Below(caps Counts) bool {
	return c[Zone] < caps[Zone] && c[Rack] < caps[Rack] && c[Host] < caps[Host]
}

// Compare puts the less crowded first. The caps see to it that a zone or a rack can be lost. Within
// them a shared host is worst, as hosts fail and restart far more often.
func Compare(a, b Counts) int {
	return cmp.Or(cmp.Compare(a[Host], b[Host]), cmp.Compare(a[Zone], b[Zone]), cmp.Compare(a[Rack], b[Rack]))
}

// Fullest returns the most members that one domain of each level has.
func Fullest(members []Path) (most Counts) {
	for _, p := range members {
		for level, count := range p.Beside(members) {
			most[level] = max(most[level], count)
		}
	}
	return most
}

// Emptiest returns the fewest members that one of so many domains of a level has.
func Emptiest(members []Path, level Level, domains int) int {
	fewest, used := len(members), 0
	for i, p := range members {
		if p.Beside(members[:i])[level] == 0 {
			fewest, used = min(fewest, p.Beside(members)[level]), used+1
		}
	}
	if used < domains {
		return 0
	}
	return fewest
}

// Distinct counts the domains of each level that the paths lie in. Those without a zone count as lying in one.
func Distinct(paths []Path) (counts Counts) {
	for level := range levels {
		counts[level] = Count(paths, level)
	}
	if slices.ContainsFunc(paths, func(p Path) bool { return p[Zone] == "" }) {
		counts[Zone]++
	}
	return counts
}

// Pairs counts the pairs of members that share a domain of each level.
func Pairs(members []Path) (pairs Counts) {
	for i, p := range members {
		for level, count := range p.Beside(members[:i]) {
			pairs[level] += count
		}
	}
	return pairs
}

// Count returns how many domains of a level the paths lie in. Only zones with a name count.
func Count(paths []Path, level Level) int {
	seen := map[Path]bool{}
	for _, p := range paths {
		if level != Zone || p[Zone] != "" {
			seen[p.at(level)] = true
		}
	}
	return len(seen)
}

// SpanLike reports whether some of the paths lie in enough racks and zones, or else in as many as all do.
func SpanLike(some, all []Path) bool {
	return Count(some, Rack) >= min(Count(all, Rack), Enough) && Count(some, Zone) >= min(Count(all, Zone), Enough)
}

// Seats returns how many of the paths can be taken within the caps.
func Seats(paths []Path, caps Counts) (seats int) {
	var taken [levels]map[Path]int
	for level := range taken {
		taken[level] = map[Path]int{}
	}
	for _, p := range paths {
		if (Counts{taken[Zone][p.at(Zone)], taken[Rack][p.at(Rack)], taken[Host][p]}).Below(caps) {
			for level := range levels {
				taken[level][p.at(level)]++
			}
			seats++
		}
	}
	return seats
}

// Alternate reorders items so that neighbours are in different zones and racks as far as possible.
func Alternate[T any](items []T, path func(T) Path) []T {
	return alternateAt(alternateAt(items, path, Rack), path, Zone)
}

// alternateAt keeps the order within each domain of a level. It spreads each evenly over the
// whole order, so that a large one leaves no long run at the end.
func alternateAt[T any](items []T, path func(T) Path, level Level) []T {
	type turn struct {
		item   T
		domain Path
		round  int
		place  float64
	}
	turns, size, order := make([]turn, len(items)), map[Path]int{}, map[Path]int{}
	for i, item := range items {
		own := path(item).at(level)
		if size[own] == 0 {
			order[own] = len(order)
		}
		turns[i] = turn{item: item, domain: own, round: size[own]}
		size[own]++
	}
	for i, t := range turns { // Each domain begins at a phase of its own, from 0 to 1 of its step.
		turns[i].place = (float64(t.round) + float64(order[t.domain])/float64(len(order))) / float64(size[t.domain])
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.place, b.place) })
	mixed := make([]T, len(items))
	for i, t := range turns {
		mixed[i] = t.item
	}
	return mixed
}
