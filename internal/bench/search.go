package bench

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"
)

const (
	probeDuration = 10 * time.Second
	// The search starts at firstRate, and gives up below lowestRate.
	firstRate, lowestRate = 2000, 50
	// searchPrecision is the ratio between a rate that passed and one that did
	// not, at which the search ends.
	searchPrecision = 1.1
	// confirmingStep is the first step down from the highest rate that a probe bore.
	confirmingStep = 0.8
)

// Trial is one run of a search.
type Trial struct {
	Rate    float64 `json:"rate"`
	Seconds float64 `json:"seconds"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	// Unmet names the conditions that it was judged by and missed.
	Unmet []string `json:"unmet,omitempty"`
}

func (t Trial) String() string {
	verdict := "passed"
	if len(t.Unmet) > 0 {
		verdict = "missed: " + strings.Join(t.Unmet, "; ")
	}
	return fmt.Sprintf("%7.0f a second for %3.0f s: p50 %.1f ms, p99 %.1f ms, %s", t.Rate, t.Seconds, t.P50, t.P99, verdict)
}

// Search finds the highest settled rate for the given settings, whose own rate
// it ignores. Short probes find where latency gives way; full runs then go down
// from there. It returns the report of the best full run, or of the last one if
// none was settled or an answer was wrong.
func (b Bench) Search(ctx context.Context, settings Appends) (*Report, error) {
	var trials []Trial
	var chosen *Report
	try := func(run Appends, excused func(name string) bool) (bool, error) {
		report, err := b.Run(ctx, run)
		trial := Trial{Rate: run.Rate, Seconds: run.Duration.Seconds(), P50: report.Figures["append_p50_ms"], P99: report.Figures["append_p99_ms"]}
		for _, name := range report.unmet() {
			if !excused(name) {
				trial.Unmet = append(trial.Unmet, name)
			}
		}
		trials = append(trials, trial)
		b.Progress("%v", trial)
		if err == nil && report.WrongAnswers > 0 {
			err = fmt.Errorf("%d wrong answers at %.0f appends a second", report.WrongAnswers, run.Rate)
		}
		if err != nil || chosen == nil || !chosen.Met() || report.Met() {
			chosen = report
		}
		return len(trial.Unmet) == 0, err
	}

	rate, err := highestRate(firstRate, math.Inf(1), 0.5, func(rate float64) (bool, error) {
		probe := settings
		probe.Rate, probe.Duration, probe.Settle = rate, probeDuration, 0
		return try(probe, func(name string) bool { return name == backlogCondition || name == piecesCondition })
	})
	if err == nil && rate > 0 {
		rate, err = highestRate(rate, rate, confirmingStep, func(rate float64) (bool, error) {
			settings.Rate = rate
			return try(settings, func(string) bool { return false })
		})
	}
	chosen.Trials = trials
	if err == nil {
		chosen.figure("settled_appends_per_second", rate)
	}
	return chosen, err
}

// highestRate returns the highest rate below ceiling, or at it, that passes, or
// zero. From its first rate it doubles, or falls by the given step, until it has
// seen both outcomes, and then bisects.
func highestRate(rate, ceiling, step float64, passes func(rate float64) (bool, error)) (float64, error) {
	for best := 0.0; ; {
		passed, err := passes(rate)
		if err != nil {
			return 0, err
		}
		if passed {
			best = rate
		} else {
			ceiling = rate
		}
		switch {
		case best*searchPrecision >= ceiling || ceiling*step < lowestRate:
			return best, nil
		case best == 0:
			rate = math.Round(rate * step)
		default:
			rate = math.Round(min(2*best, math.Sqrt(best*ceiling)))
		}
	}
}
