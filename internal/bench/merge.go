package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Stretch is a part of a run, counted from the earliest driver's start.
type Stretch struct {
	From, To time.Duration
	// Together narrows it to the time in which all drivers offered their load.
	Together bool
	// Before, if set, ends it by that moment.
	Before time.Time
	// Fault, if set, is when machines were lost. The stretch begins there, and is judged by how the cluster bore that.
	Fault time.Time
}

// narrowed returns the stretch with all its bounds in From and To, which count from start.
func (s Stretch) narrowed(reports []*Report, start time.Time) Stretch {
	for i := 0; i < len(reports) && s.Together; i++ {
		began := reports[i].Started.Sub(start).Round(time.Second)
		s.From, s.To = max(s.From, began), min(s.To, began+time.Duration(len(reports[i].Timeline))*time.Second)
	}
	if !s.Before.IsZero() {
		s.To = min(s.To, s.Before.Sub(start)-faultLead)
	}
	if !s.Fault.IsZero() {
		s.From = max(s.From, (s.Fault.Sub(start) - faultLead).Truncate(time.Second))
	}
	return s
}

// Merge adds up the reports of drivers that offered appends to one cluster, lined
// up by their clocks, and judges a stretch of that. Whether answers were right and
// files settled is judged over the drivers' whole runs.
func Merge(reports []*Report, stretch Stretch) (*Report, error) {
	earliest := slices.MinFunc(reports, func(a, b *Report) int { return a.Started.Compare(b.Started) })
	stretch = stretch.narrowed(reports, earliest.Started)
	start, seconds := earliest.Started.Add(stretch.From), int((stretch.To-stretch.From)/time.Second)
	merged := &Report{Title: fmt.Sprintf("%d drivers, the first with %s", len(reports), earliest.Title)}
	appends, reads := newMeter(nil), newMeter(nil)
	appends.start = start
	for _, r := range reports {
		shift := int(r.Started.Sub(start).Round(time.Second) / time.Second)
		if err := errors.Join(appends.absorb(r.Timeline, shift, seconds), reads.absorb(r.Reads, shift, seconds)); err != nil {
			return merged, err
		}
		merged.Notes, merged.WrongAnswers = append(merged.Notes, r.Notes...), merged.WrongAnswers+r.WrongAnswers
	}
	if len(appends.seconds) == 0 {
		return merged, errors.New("the reports have no request in that stretch")
	}
	length := time.Duration(len(appends.seconds)) * time.Second
	total, read := appends.publish(merged, "append"), reads.publishReads(merged)
	rate := float64(total.Requests-total.Failed) / length.Seconds()
	merged.figure(latenessFigure, slices.Max(figures(reports, latenessFigure)))
	merged.publishSamples(earliest.Samples, stretch.From, length, rate)
	for _, name := range []string{openFilesFigure, overwritesFigure, failedOverwritesFigure, verifiedFigure, gatheredFigure} {
		if _, known := earliest.Figures[name]; known {
			merged.figure(name, sum(figures(reports, name)))
		}
	}
	merged.figure("judged_s", length.Seconds())
	merged.figure("appends_per_second", rate)
	if stretch.Fault.IsZero() {
		merged.requireResponsive(total, read)
		merged.requireSteadyBacklog(merged.Samples, length)
		merged.requireOfAll(reports, piecesCondition)
	} else {
		merged.judgeFault(appends)
	}
	merged.requireOfAll(reports, rightCondition)
	return merged, nil
}

// absorb adds a timeline that began shift seconds after the meter, up to a limit.
func (m *meter) absorb(timeline []Interval, shift, limit int) error {
	for _, interval := range timeline {
		if second := interval.Second + shift; second >= 0 && second < limit {
			latency, err := hdrhistogram.Decode([]byte(interval.Histogram))
			if err != nil {
				return fmt.Errorf("the histogram of second %d: %w", interval.Second, err)
			}
			at := m.at(second)
			at.requests, at.failed = at.requests+interval.Requests, at.failed+interval.Failed
			at.refused, at.unanswered = at.refused+interval.Refused, at.unanswered+interval.Unanswered
			at.latency.micros.Merge(latency)
		}
	}
	return nil
}

// publishSamples takes one driver's view of the cluster, which shows all drivers' load.
func (r *Report) publishSamples(samples []Sample, from, length time.Duration, rate float64) {
	if r.Samples = between(samples, from, from+length); len(r.Samples) < 2 {
		return
	}
	for i := range r.Samples {
		r.Samples[i].Second -= from.Seconds()
	}
	first, last := r.Samples[0], r.Samples[len(r.Samples)-1]
	seconds := last.Second - first.Second
	for _, role := range slices.Sorted(maps.Keys(last.CPUByRole)) {
		r.figure(role+"_cpu_per_append_us", (last.CPUByRole[role]-first.CPUByRole[role])*1e6/seconds/rate)
	}
	r.figure("server_cpu_per_append_us", (last.CPUSeconds-first.CPUSeconds)*1e6/seconds/rate)
	r.figure("swaps_per_minute", float64(last.Swaps-first.Swaps)*60/seconds)
	r.figure("first_stored_mb", megabytes(first.StoredBytes))
	r.figure("last_stored_mb", megabytes(last.StoredBytes))
}

func (r *Report) requireOfAll(reports []*Report, name string) {
	held := 0
	for _, report := range reports {
		if slices.ContainsFunc(report.Conditions, func(c Condition) bool { return c.Name == name && c.Met }) {
			held++
		}
	}
	r.require(name, held == len(reports), "shown by %d of %d drivers", held, len(reports))
}

func figures(reports []*Report, name string) (values []float64) {
	for _, r := range reports {
		values = append(values, r.Figures[name])
	}
	return values
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
