package bench

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"time"
)

// Report is what a run found. Its JSON form is for scripts and plots.
type Report struct {
	Title      string      `json:"title"`
	Started    time.Time   `json:"started"`
	Timeline   []Interval  `json:"timeline,omitempty"`     // by second
	Reads      []Interval  `json:"reads,omitempty"`        // by second
	Fsyncs     []Interval  `json:"fsyncs,omitempty"`       // of the probe, by second
	Overview   []Interval  `json:"timeline_10s,omitempty"` // by ten seconds
	Samples    []Sample    `json:"cluster,omitempty"`      // by second
	Breakdown  *Breakdown  `json:"breakdown,omitempty"`
	Trials     []Trial     `json:"trials,omitempty"` // of a search
	Notes      []string    `json:"notes,omitempty"`
	Conditions []Condition `json:"conditions,omitempty"`
	// Figures have names that end in their unit.
	Figures      map[string]float64 `json:"figures"`
	WrongAnswers int                `json:"wrong_answers"`

	order []string // of the figures
}

// Condition is one thing that had to hold.
type Condition struct {
	Name   string `json:"name"`
	Met    bool   `json:"met"`
	Detail string `json:"detail"`
}

// Met tells whether all conditions hold.
func (r *Report) Met() bool { return len(r.unmet()) == 0 }

func (r *Report) unmet() (names []string) {
	for _, condition := range r.Conditions {
		if !condition.Met {
			names = append(names, condition.Name)
		}
	}
	return names
}

func (r *Report) note(format string, arguments ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, arguments...))
}

func (r *Report) require(name string, met bool, format string, arguments ...any) {
	r.Conditions = append(r.Conditions, Condition{name, met, fmt.Sprintf(format, arguments...)})
}

// figure sets a figure, unless it came from a division by zero. Scenarios add
// their key figures last, where a terminal leaves them in sight.
func (r *Report) figure(name string, value float64) {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return
	}
	if r.Figures == nil {
		r.Figures = map[string]float64{}
	}
	if _, known := r.Figures[name]; !known {
		r.order = append(r.order, name)
	}
	r.Figures[name] = math.Round(value*1000) / 1000
}

// Describe writes the report for a person.
func (r *Report) Describe(out io.Writer) {
	fmt.Fprintln(out, r.Title)
	r.writeOverview(out)
	r.Breakdown.describe(out)
	for _, trial := range r.Trials {
		fmt.Fprintln(out, trial)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(out, "note:", note)
	}
	fmt.Fprintln(out)
	for _, name := range r.order {
		value := r.Figures[name]
		if value >= 1000 {
			value = math.Round(value)
		}
		fmt.Fprintf(out, "%-38s %s\n", name, strconv.FormatFloat(value, 'f', -1, 64))
	}
	for _, condition := range r.Conditions {
		mark := "ok  "
		if !condition.Met {
			mark = "MISS"
		}
		fmt.Fprintf(out, "%s %s: %s\n", mark, condition.Name, condition.Detail)
	}
}

func (r *Report) writeOverview(out io.Writer) {
	if len(r.Overview) == 0 {
		return
	}
	fmt.Fprintln(out, "\nsecond  requests  failed   p50 ms   p99 ms   max ms  driver ms  fsync ms  backlog  overdue s  memory MB  stored MB")
	for _, row := range r.Overview {
		fmt.Fprintf(out, "%6d %9d %7d %8.1f %8.1f %8.1f %10.1f %9s",
			row.Second, row.Requests, row.Failed, row.P50, row.P99, row.Max, row.DriverLate, r.slowestFsync(row.Second, 10))
		from := time.Duration(row.Second) * time.Second
		if samples := between(r.Samples, from, from+10*time.Second); len(samples) > 0 {
			at := samples[len(samples)-1]
			fmt.Fprintf(out, " %8d %10.0f %10.0f %10.0f", at.BacklogFiles, at.OverdueSeconds, megabytes(at.MemoryBytes), megabytes(at.StoredBytes))
		}
		fmt.Fprintln(out)
	}
	fmt.Fprintln(out)
}

func megabytes(bytes int64) float64 { return float64(bytes) / 1e6 }

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1e3 }

func microseconds(d time.Duration) float64 { return d.Seconds() * 1e6 }
