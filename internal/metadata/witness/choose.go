package witness

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/domain"
)

const (
	smallestPanel = 3
	// sturdyPanel outlives any two stores, as a slab does.
	sturdyPanel = 5
	// LargestPanel keeps the cost of a change or a read the same in a cluster of any size.
	LargestPanel = 9
)

// Fitness says how welcome a store is in a panel, the most welcome first.
type Fitness int

const (
	// Fit is up and in service, or is a member that has not been away for long.
	Fit Fitness = iota
	// Slow gives way to a fit store, but no panel shrinks or loses a rack for its sake.
	Slow
	// Leaving is being drained. Like Gone, it only makes up the number where fewer than three others are left.
	Leaving
	// Gone does not answer.
	Gone
)

// Candidate is a store.
type Candidate struct {
	Name    string
	Path    domain.Path
	Fitness Fitness
	// OtherSeats counts the panels of other cells that it is in.
	OtherSeats int
	HardDisk   bool
	// BesideReplica is set if it shares its machine with one of the cell's meta nodes.
	BesideReplica bool
}

// Choose returns the sorted members of the best panel. It is odd, as large as can be, and spread evenly over the zones, racks and hosts.
// With three racks or more, and likewise zones, it has a majority without any one of them, even if that leaves stores out.
// Within that bound it shares as few stores with other cells as it can. Where all else is equal it keeps the current members.
func Choose(current []string, candidates []Candidate) (members []string) {
	candidates = apart(candidates)
	size, caps, sparing := dimensions(candidates)
	lastResort := func(c Candidate) int { return oneIf(c.Fitness > Slow || sparing && c.HardDisk) }
	left, taken := slices.Clone(candidates), []domain.Path(nil)
	newcomer := func(c Candidate) int { return oneIf(!slices.Contains(current, c.Name)) }
	for len(members) < size && len(left) > 0 {
		best := slices.MinFunc(left, func(a, b Candidate) int {
			return cmp.Or(lastResort(a)-lastResort(b), cmp.Compare(a.Fitness, b.Fitness), oneIf(a.HardDisk)-oneIf(b.HardDisk),
				oneIf(a.BesideReplica)-oneIf(b.BesideReplica), a.OtherSeats-b.OtherSeats,
				domain.Compare(a.Path.Beside(taken), b.Path.Beside(taken)), newcomer(a)-newcomer(b), cmp.Compare(a.Name, b.Name))
		})
		members, taken = append(members, best.Name), append(taken, best.Path)
		left = slices.DeleteFunc(left, func(c Candidate) bool { return c == best || !c.Path.Beside(taken).Below(caps) })
	}
	slices.Sort(members)
	return members
}

// ChooseAnswering is Choose for a panel that must work at once. If only one store is not gone, that is the panel. If all are, there is none.
func ChooseAnswering(current []string, candidates []Candidate) []string {
	switch answering := slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.Fitness == Gone }); len(answering) {
	case 0:
		return nil
	case 1:
		return []string{answering[0].Name}
	default:
		return Choose(current, candidates)
	}
}

// IsSound reports whether a panel outlives as many stores, and a rack or a zone, as one from Choose would.
func IsSound(members []string, candidates []Candidate) bool {
	candidates = apart(candidates)
	size, caps, _ := dimensions(candidates)
	own := slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return !slices.Contains(members, c.Name) })
	return len(members) == min(size, len(candidates)) && domain.Seats(usable(own), caps) >= min(size, domain.Seats(usable(candidates), caps))
}

// apart leaves out the stores on the meta nodes' machines, if the others can make a panel.
// A machine that resumes from a snapshot would otherwise forget a write both as a replica and as a witness.
func apart(candidates []Candidate) []Candidate {
	others := slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.BesideReplica })
	if suffice(usable(others), usable(candidates)) {
		return others
	}
	return candidates
}

// suffice reports whether some of the stores make a panel that outlives a rack or a zone as well as one of all would.
func suffice(some, all []domain.Path) bool {
	return len(some) >= smallestPanel && domain.SpanLike(some, all)
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// dimensions returns how many members a panel is to have, and how many of them may stand in one zone or rack.
// It spares the hard disks if the other stores outlive a rack as well. They then only fill up a sturdyPanel, whose majority needs none of them.
func dimensions(candidates []Candidate) (size int, caps domain.Counts, sparing bool) {
	all, quick := usable(candidates), usable(slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.HardDisk }))
	largest := LargestPanel
	if sparing = suffice(quick, all); sparing {
		largest, _ = fit(quick, LargestPanel)
	}
	size, caps = fit(all, max(largest, sturdyPanel))
	return size, caps, sparing
}

func fit(stores []domain.Path, largest int) (size int, caps domain.Counts) {
	for size = largest; ; size -= 2 {
		if caps = domain.MinorityCaps(stores, size); size == smallestPanel || domain.Seats(stores, caps) >= size {
			return size, caps
		}
	}
}

func usable(candidates []Candidate) (paths []domain.Path) {
	for _, c := range candidates {
		if c.Fitness <= Slow {
			paths = append(paths, c.Path)
		}
	}
	return paths
}
