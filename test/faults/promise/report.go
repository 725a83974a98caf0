package promise

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Report is the judgement of one run.
type Report struct {
	Ops      int
	Verdicts []*Verdict
	Pauses   []Pause
}

// Passed reports whether every promise held.
func (r Report) Passed() bool {
	return !slices.ContainsFunc(r.Verdicts, func(v *Verdict) bool { return !v.Held() })
}

// String returns the evidence of any violations, and then two tables.
func (r Report) String() string {
	var text strings.Builder
	for _, v := range r.Verdicts {
		for _, evidence := range v.Evidence {
			fmt.Fprintf(&text, "BROKEN %s: %s\n", v.Promise, evidence)
		}
	}
	fmt.Fprintf(&text, "%d operations\n\n%-36s %10s %10s\n", r.Ops, "promise", "exercised", "broken")
	for _, v := range r.Verdicts {
		fmt.Fprintf(&text, "%-36s %10d %10d", v.Promise, v.Exercised, v.Violations)
		if !v.Held() {
			text.WriteString("  FAILED")
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "\n%-36s %10s %16s %16s\n", "fault", "times", "slowest append", "longest silence")
	for _, p := range r.Pauses {
		fmt.Fprintf(&text, "%-36s %10d %16v %16v\n", p.Kind, p.Faults, p.Slowest.Round(time.Millisecond), p.Silence.Round(time.Millisecond))
	}
	return text.String()
}
