package backup

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// The host's clock is wrong in some rounds, and in some of those the cluster's is as fast.
func TestPointsAreDatedRightWhateverTheClocksHaveSaid(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for seed := range uint64(30) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		wanted, future := map[time.Time]string{}, false
		for round := range 12 {
			var host, cluster time.Duration
			switch kind := random.IntN(6); {
			case round == 11:
			case kind == 0 && !future:
				host = year
			case kind == 1:
				host = -year
			case kind == 2 && round > 0:
				cluster = -year
			case kind == 3:
				host, cluster, future = year, year, true
			}
			c, content := w.resume(), strings.Repeat("x", round+1)
			c.archive.hostTime = func() time.Time { return w.now().Add(host) }
			c.archive.setClock(c.archive.hostTime(), w.now().Add(cluster).Truncate(time.Second), c.newestPoint)
			must(t, w.round(c, map[string]string{"x/a": content}))
			if w.clock = w.clock.Add(time.Minute); cluster != year {
				wanted[w.clock] = content
			}
			w.clock = w.clock.Add(time.Hour)
		}
		for at, content := range wanted {
			if _, files, _ := w.read(at); files["x/a"] != content {
				t.Fatalf("seed %d: %v has %v, not %s", seed, at, files, content)
			}
		}
		must(t, w.prune(w.store, Retention{Within: time.Minute}))
		points, err := w.archive(w.store).Points(t.Context())
		if dates, _ := w.store.List(t.Context(), dateFolder); err != nil || len(points) != 1 || len(dates) > 1 {
			t.Fatalf("seed %d: a prune has left %v and %v: %v", seed, points, dates, err)
		}
	}
}

func TestAPruneWithAFastClockKeepsItsSpan(t *testing.T) {
	w := newWorld(t)
	for range 5 {
		must(t, w.round(w.resume(), firstFiles))
		w.clock = w.clock.Add(time.Hour)
	}
	w.clock = w.clock.AddDate(1, 0, 0)
	if plan, err := w.archive(w.store).PlanPrune(t.Context(), Retention{Within: 150 * time.Minute}); err != nil || plan.KeptPoints != 4 {
		t.Errorf("%+v, %v", plan, err)
	}
}

func TestARoundGoesByTheClustersClockAndWarnsOnce(t *testing.T) {
	w, s, job := newSpillingJob(t, 0)
	warnings := 0
	s.now, job.Warn, job.Archive.tableBytes = w.now, func(error) { warnings++ }, tableBytes
	job.Archive.hostTime = func() time.Time { return w.now().AddDate(1, 0, 0) }
	for range 2 {
		summary, err := job.Round(t.Context())
		if err != nil || summary.Point.Sub(w.now()).Abs() > clockSlack || warnings != 1 {
			t.Errorf("at %v, after %d warnings: %+v, %v", w.now(), warnings, summary, err)
		}
	}
}
