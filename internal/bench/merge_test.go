package bench

import (
	"math"
	"slices"
	"testing"
	"time"
)

// driverReport has a hundred requests in each second, all with that second's latency.
func driverReport(start time.Time, latencies ...time.Duration) *Report {
	m, r := newMeter(func(error) {}), new(Report)
	m.start = start
	for second, latency := range latencies {
		for due := start.Add(time.Duration(second) * time.Second); m.at(second).requests < 100; {
			m.record(due, due.Add(latency), 0, nil)
		}
	}
	m.publish(r, "append")
	return r
}

func TestMergeLinesDriversUpAndAddsTheirHistograms(t *testing.T) {
	const fast, slow = time.Millisecond, 100 * time.Millisecond
	start := time.Now()
	late := driverReport(start.Add(2*time.Second), fast, slow)
	late.WrongAnswers = 1
	for _, c := range []struct {
		stretch            Stretch
		requests, p50, p99 float64
	}{
		{Stretch{To: time.Hour}, 600, 1, 100},
		{Stretch{From: time.Second, To: 3 * time.Second}, 300, 1, 1},
		{Stretch{To: time.Hour, Together: true}, 400, 1, 100},
		{Stretch{To: time.Hour, Before: start.Add(4 * time.Second)}, 400, 1, 1},
		{Stretch{To: time.Hour, Fault: start.Add(4 * time.Second)}, 200, 1, 100},
		{Stretch{From: 3 * time.Second, To: time.Hour}, 200, 1, 100},
	} {
		merged, err := Merge([]*Report{late, driverReport(start, fast, fast, fast, fast)}, c.stretch)
		if err != nil {
			t.Fatal(err)
		}
		got := merged.Figures
		if got["append_requests"] != c.requests || math.Round(got["append_p50_ms"]) != c.p50 || math.Round(got["append_p99_ms"]) != c.p99 {
			t.Errorf("%v: %v", c, got)
		}
		if merged.WrongAnswers != 1 || merged.Met() {
			t.Errorf("%v: a driver's wrong answer was lost", c.stretch)
		}
	}
}

func TestAFaultIsJudgedByTheSlowestAppendAndByTheRepair(t *testing.T) {
	for name, c := range map[string]struct {
		slowSecond, repairedAt int
		latency                time.Duration
		unmet                  []string
	}{
		"borne":              {0, 120, 1900 * time.Millisecond, nil},
		"a long pause":       {0, 120, 2100 * time.Millisecond, []string{pauseCondition}},
		"slow while copying": {110, 120, 200 * time.Millisecond, []string{repairCondition}},
		"slow afterwards":    {130, 120, 200 * time.Millisecond, nil},
		"never repaired":     {0, 999, time.Millisecond, []string{repairCondition}},
		"nothing lost":       {0, 0, time.Millisecond, []string{repairCondition}},
	} {
		latencies := slices.Repeat([]time.Duration{time.Millisecond}, 150)
		latencies[c.slowSecond] = c.latency
		report := driverReport(time.Now(), latencies...)
		report.require(rightCondition, true, "")
		for second := range latencies {
			report.Samples = append(report.Samples, Sample{Second: float64(second), EndangeredSlabs: int64(min(max(c.repairedAt-second, 0), 20))})
		}
		merged, err := Merge([]*Report{report}, Stretch{To: time.Hour, Fault: report.Started})
		if err != nil || !slices.Equal(merged.unmet(), c.unmet) {
			t.Errorf("%s: %+v, %v", name, merged.Conditions, err)
		}
	}
}

func TestBurstsAreWholeAndEveryFileIsWritten(t *testing.T) {
	settings := Appends{Rate: 1000, Files: 10_000, Burst: 200}
	b, appends := newBursts(settings), map[int]int{}
	for range int(settings.Rate * 1.1 * trickleRound.Seconds()) {
		appends[b.next()]++
	}
	ended := b.takeEnded()
	for _, file := range ended {
		if file >= len(b.busy) && appends[file] < settings.Burst {
			t.Fatalf("the burst of file %d ended after %d appends", file, appends[file])
		}
	}
	if len(ended) < 3000 || len(appends) < settings.Files*99/100 {
		t.Errorf("%d bursts ended, and %d files were written", len(ended), len(appends))
	}
}
