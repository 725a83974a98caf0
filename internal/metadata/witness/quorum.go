package witness

import (
	"slices"

	"fernhill.example/quarry/internal/base/timeline"
)

// Quorum is a majority of each of some sets of stores. An empty one cannot be met.
type Quorum [][]string

// And returns the quorum that also satisfies a panel, which may be nil.
func (q Quorum) And(p *timeline.Panel) Quorum {
	for _, set := range [...][]string{p.GetMembers(), p.GetFormer()} {
		if len(set) > 0 && !slices.ContainsFunc(q, func(other []string) bool { return slices.Equal(set, other) }) {
			q = append(slices.Clip(q), set)
		}
	}
	return q
}

// QuorumOf returns that of a panel, which may be nil.
func QuorumOf(p *timeline.Panel) Quorum { return Quorum(nil).And(p) }

// MetBy reports whether the stores that count are enough.
func (q Quorum) MetBy(counts func(store string) bool) bool {
	for _, set := range q {
		present := 0
		for _, store := range set {
			if counts(store) {
				present++
			}
		}
		if 2*present <= len(set) {
			return false
		}
	}
	return len(q) > 0
}

// IsAmong reports whether some stores are enough.
func (q Quorum) IsAmong(stores []string) bool {
	return 2*len(stores) > q.Widest() && q.MetBy(func(store string) bool { return slices.Contains(stores, store) })
}

// Widest returns the size of its largest set.
func (q Quorum) Widest() (size int) {
	for _, set := range q {
		size = max(size, len(set))
	}
	return size
}

// Stores returns all that can count, sorted.
func (q Quorum) Stores() []string {
	stores := slices.Concat(q...)
	slices.Sort(stores)
	return slices.Compact(stores)
}

// Equal reports whether two quorums have the same sets, in the same order.
func (q Quorum) Equal(other Quorum) bool { return slices.EqualFunc(q, other, slices.Equal) }

// Verdict is what a store, or a quorum of them, makes of a replica's log.
type Verdict int

const (
	// Abstains is also for a store that has not answered, or could not save what it was told.
	Abstains Verdict = iota
	// Agrees has seen nothing that the replica lacks, and has saved what it was told, if anything.
	Agrees
	// Objects has seen what the replica lacks.
	Objects
)

// Tally adds up the stores' verdicts on one request. The zero value has none.
type Tally struct {
	agreed  []string
	outcome Verdict
}

// Count takes a store's verdict. A store may be asked again, and then counts once.
func (t *Tally) Count(q Quorum, store string, v Verdict) {
	switch {
	case t.outcome != Abstains:
	case v == Objects:
		t.outcome = Objects
	case v == Agrees && !t.Has(store):
		if t.agreed = append(slices.Grow(t.agreed, max(LargestPanel/2+1-len(t.agreed), 0)), store); q.IsAmong(t.agreed) {
			t.outcome = Agrees
		}
	}
}

// Has reports whether a store has agreed.
func (t *Tally) Has(store string) bool { return slices.Contains(t.agreed, store) }

// Outcome is Abstains until a quorum has agreed, or one store has objected.
func (t *Tally) Outcome() Verdict { return t.outcome }
