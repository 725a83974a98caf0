package simulation

import (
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
	var histories [][]porcupine.Operation
	for _, o := range r.operations {
		if o.kind != kindChange && o.info == nil && !o.refused() {
			continue
		}
		s, answered := step{o, interval{o.during.from - clockError, o.during.to + clockError}}, o.answered
		if o.info == nil && !o.refused() {
			s.clock.to, answered = never, math.MaxInt64
		}
		if r.disturbed(o.during) {
			s.clock.from -= clockLag
		}
		for len(histories) <= o.family {
			histories = append(histories, nil)
		}
		histories[o.family] = append(histories[o.family], porcupine.Operation{Input: s, Call: o.sent, Return: answered})
	}
	model := (&porcupine.NondeterministicModel{
		Init: func() []any { return []any{family{}} },
		Step: func(state, input, _ any) (states []any) {
			for _, f := range input.(step).outcomes(state.(family)) {
				states = append(states, f)
			}
			return states
		},
		Equal: func(a, b any) bool { return a.(family).equal(b.(family)) },
	}).ToModel()
	for _, history := range histories {
		if verdict, found := porcupine.CheckOperationsVerbose(model, history, 2*time.Minute); verdict != porcupine.Ok {
			return fmt.Errorf("not linearizable (%s): nothing explains %v", verdict, firstUnexplained(history, found))
		}
	}
	return nil
}

// firstUnexplained returns the earliest answer that the longest order lacks.
func firstUnexplained(history []porcupine.Operation, found porcupine.LinearizationInfo) *operation {
	var longest []int
	for _, order := range slices.Concat(found.PartialLinearizations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	first := porcupine.Operation{Input: history[0].Input, Return: math.MaxInt64}
	for i, o := range history {
		if o.Return < first.Return && !slices.Contains(longest, i) {
			first = o
		}
	}
	return first.Input.(step).operation
}
