package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// clockError is how far a shard's time may be from the truth, either way.
	clockError = 200 * time.Millisecond
	// clockLag is how much further it may be behind during a fault, as it goes
	// by clocks that it hears of over the network.
	clockLag = 2 * longestDelay
)

// checkLinearizable holds the first two promises and the sixth: the answers
// are those of one copy of each file that forgets nothing, on which each
// request takes effect once, at one instant, and each read gets the bytes of
// one version. No file goes before its expiry, and none comes back.
func (r *record) checkLinearizable() error {
	for _, history := range r.histories() {
		// The first limit decides only which search is made, so a slow machine gets the same verdict.
		if porcupine.CheckOperationsTimeout(familyModel(), history, 5*time.Second) == porcupine.Ok || r.fitsIfSoonOrNever(history) {
			continue
		}
		verdict, found := porcupine.CheckOperationsVerbose(familyModel(), history, 5*time.Minute)
		switch verdict {
		case porcupine.Ok:
		case porcupine.Illegal:
			return fmt.Errorf("not linearizable: nothing explains %v", firstUnexplained(history, found))
		case porcupine.Unknown:
			return errors.New("the history is too tangled to check")
		}
	}
	return nil
}

// fitsIfSoonOrNever searches only the orders in which each change without an answer takes effect soon, or never. A dozen such changes
// can make the whole search too long. An order that this one finds is among those of the whole search, and finding none proves nothing.
func (r *record) fitsIfSoonOrNever(history []porcupine.Operation) bool {
	return slices.ContainsFunc([]int64{10, 100, 1000}, func(events int64) bool {
		narrowed := slices.Clone(history)
		for i, o := range history {
			if o.Return == math.MaxInt64 {
				s := o.Input.(step)
				narrowed[i].Input, narrowed[i].Return = optional{s}, min(max(s.sent, s.answered)+events, r.events)
			}
		}
		return porcupine.CheckOperationsTimeout(familyModel(), narrowed, 30*time.Second) == porcupine.Ok
	})
}

// optional is a change that may also do nothing.
type optional struct{ step }

// theEnd is the last operation of each history, and the state after it. A
// change that never took effect is ordered behind it, and nowhere else, which
// spares the search from trying each such change at every place.
type theEnd struct{}

func familyModel() porcupine.Model {
	return (&porcupine.NondeterministicModel{
		Init: func() []any { return []any{family{}} },
		Step: func(state, input, _ any) (states []any) {
			before, ongoing := state.(family)
			if change, isOptional := input.(optional); isOptional {
				input, states = change.step, []any{state}
			}
			s, isStep := input.(step)
			if !ongoing || !isStep {
				return []any{theEnd{}}
			}
			for _, after := range s.outcomes(before) {
				states = append(states, after)
			}
			return states
		},
		Equal: func(a, b any) bool {
			first, firstOngoing := a.(family)
			second, secondOngoing := b.(family)
			return firstOngoing == secondOngoing && first.equal(second)
		},
	}).ToModel()
}

// histories returns one for each family.
func (r *record) histories() (histories [][]porcupine.Operation) {
	for _, o := range r.operations {
		s := step{operation: o, clock: interval{o.during.from - clockError, o.during.to + clockError}, doubt: r.doubt(o.during)}
		answered := cmp.Or(o.opened, o.answered)
		switch {
		case o.kind == kindChange && (o.unsure() || o.answered == 0), o.kind == kindRule && o.answered == 0:
			s.clock.to, answered = never, math.MaxInt64
		case o.kind != kindRule && o.info == nil && !o.refused():
			continue
		}
		if r.disturbed(o.during) {
			s.clock.from -= clockLag
		}
		for len(histories) <= o.family {
			histories = append(histories, []porcupine.Operation{{Input: theEnd{}, Call: r.events + 1, Return: r.events + 2}})
		}
		histories[o.family] = append(histories[o.family], porcupine.Operation{Input: s, Call: o.sent, Return: answered})
	}
	return histories
}

// firstUnexplained returns the earliest answer that the longest order lacks.
func firstUnexplained(history []porcupine.Operation, found porcupine.LinearizationInfo) any {
	var longest []int
	for _, order := range slices.Concat(found.PartialLinearizations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	first := history[0]
	for i, o := range history {
		if o.Return < first.Return && !slices.Contains(longest, i) {
			first = o
		}
	}
	return first.Input
}
