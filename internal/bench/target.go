package bench

import (
	"errors"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/base/input"
)

// Target is a bound on one figure of a report.
type Target struct {
	figure, relation string
	bound            float64
}

const atMost, atLeast = "<=", ">="

// ParseTarget reads a target such as "append_p50_ms<=2.5".
func ParseTarget(text string) (Target, error) {
	for _, relation := range []string{atMost, atLeast} {
		if figure, number, found := strings.Cut(text, relation); found {
			bound, err := input.Number(number)
			return Target{strings.TrimSpace(figure), relation, bound}, err
		}
	}
	return Target{}, errors.New("want a figure's name, then <= or >=, then a number")
}

// Judge adds a condition for each target.
func (r *Report) Judge(targets []Target) {
	for _, t := range targets {
		name := fmt.Sprintf("%s %s %g", t.figure, t.relation, t.bound)
		if value, known := r.Figures[t.figure]; known {
			r.require(name, t.relation == atMost && value <= t.bound || t.relation == atLeast && value >= t.bound, "%g", value)
		} else {
			r.require(name, false, "the report has no such figure")
		}
	}
}
