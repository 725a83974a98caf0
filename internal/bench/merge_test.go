package bench

import (
	"math"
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
		{Stretch{0, time.Hour}, 600, 1, 100},
		{Stretch{time.Second, 3 * time.Second}, 300, 1, 1},
		{Stretch{3 * time.Second, time.Hour}, 200, 1, 100},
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
