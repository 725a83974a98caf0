package model

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"fernhill.example/quarry/test/faults/history"
)

const (
	// searchLimit bounds the search of one family. Running into it is a
	// failure: what was not checked has not passed.
	searchLimit = 3 * time.Minute

	never        = history.Time(math.MaxInt64 / 2)
	excerptLines = 6
)

// Check returns an error unless the operations of one family, in the order of
// their calls, are linearizable.
func Check(ops []*history.Op) error {
	contract := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{state{}} },
		Step:  func(from, op, _ any) []any { return step(from.(state), op.(*history.Op)) },
		Equal: func(a, b any) bool { return a.(state).equal(b.(state)) },
	}
	var operations []porcupine.Operation
	firstDownloads := map[string]history.Time{}
	for _, op := range slices.Backward(ops) {
		if op.API == history.S3 && (op.Kind == history.Get || op.Kind == history.Recopy) {
			firstDownloads[op.Name] = op.Call
		}
	}
	for _, op := range ops {
		if first, found := firstDownloads[op.Name]; found && first <= op.Return && op.Kind == history.Delete {
			op = new(*op)
			op.AfterDownload = true
		}
		for _, part := range atomicParts(op) {
			operations = append(operations, porcupine.Operation{Input: part, Call: int64(part.Call), Return: int64(part.Return)})
		}
	}
	switch porcupine.CheckOperationsTimeout(contract.ToModel(), operations, searchLimit) {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return errors.New("the search for a linearization ran out of time")
	default:
		_, info := porcupine.CheckOperationsVerbose(contract.ToModel(), operations, searchLimit)
		return errors.New(excerpt(operations, info.PartialLinearizations()[0]))
	}
}

func step(from state, op *history.Op) []any {
	take := state.read
	if op.Kind.Writes() {
		take = state.write
	}
	var outcomes []any
	for _, aged := range from.age(during(op)) {
		for _, outcome := range take(aged, op) {
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}

// atomicParts returns the parts of an operation that each take effect at one
// instant. Repacks and repeats have none, so any trace of them is a violation.
func atomicParts(op *history.Op) []*history.Op {
	var parts []*history.Op
	switch {
	case op.Repeats != 0 || op.Kind == history.Repack || op.Answer.Status == 0:
	case op.Kind == history.List && op.Succeeded():
		parts = lookups(op)
	default:
		parts = append(parts, op)
	}
	if op.InDoubt() {
		late := *op
		late.Answer, late.Return = history.Answer{}, never
		if op.Answer.Status != 0 {
			// Had it happened before the last attempt, that would have succeeded.
			late.Call = op.LastCall
		}
		parts = append(parts, &late)
	}
	return parts
}

// excerpt shows where the longest order that fits comes to an end.
func excerpt(operations []porcupine.Operation, orders [][]int) string {
	var longest []int
	for _, order := range orders {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var text strings.Builder
	text.WriteString("not linearizable; the longest order that fits ends with")
	for _, index := range longest[max(0, len(longest)-excerptLines):] {
		fmt.Fprintf(&text, "\n    %v", operations[index].Input)
	}
	text.WriteString("\n  and cannot go on with any of")
	shown := 0
	for index, operation := range operations {
		if shown < excerptLines && !slices.Contains(longest, index) {
			fmt.Fprintf(&text, "\n    %v", operation.Input)
			shown++
		}
	}
	return text.String()
}
