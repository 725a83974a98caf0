package bench

import (
	"errors"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/internal/bench/wire"
)

// offerTo runs a load on a clock of its own, against a cluster that is only a function of the time.
func offerTo(t *testing.T, load Appends, cluster func(second int) (time.Duration, error)) (m *meter) {
	synctest.Test(t, func(t *testing.T) {
		m = newMeter(func(error) {})
		m.pace = load.pace
		m.offer(t.Context(), load.Rate, load.Duration, func() (time.Time, error) {
			took, err := cluster(int(time.Since(m.start) / time.Second))
			if time.Sleep(took); err != nil {
				return time.Time{}, err
			}
			return time.Now(), nil
		})
	})
	return m
}

func TestPulsesAreTwiceTheMeanRate(t *testing.T) {
	m := offerTo(t, Appends{Rate: 5000, Duration: 5 * time.Second, Pulse: time.Second}, func(int) (time.Duration, error) { return 0, nil })
	for second, want := range []float64{10_000, 0, 10_000, 0, 10_000} {
		if got := float64(m.interval(second, 1).Requests); math.Abs(got-want) > want/10 {
			t.Errorf("%v in second %d", got, second)
		}
	}
}

func TestAClusterThatFallsBehindIsNotCreditedWithTheOfferedRate(t *testing.T) {
	load := Appends{Rate: 1000, Duration: 5 * time.Second}
	var report Report
	appends := offerTo(t, load, func(int) (time.Duration, error) { return 5 * time.Second, nil })
	if load.publish(&report, "append", appends, newMeter(nil), newUsage()); report.Figures["appends_per_second"] > 600 {
		t.Errorf("%v a second", report.Figures["appends_per_second"])
	}
}

func TestASurgeIsJudgedByWhatGetsThroughAndHowSoonItIsOver(t *testing.T) {
	const quick, slow = 5 * time.Millisecond, 200 * time.Millisecond
	tooMany := &wire.StatusError{Status: http.StatusTooManyRequests}
	load := Appends{Rate: 1000, Duration: 30 * time.Second, Surge: 10 * time.Second}
	for name, c := range map[string]struct {
		// During the surge, one request in oneIn is answered. The others fail.
		oneIn      int64
		failure    error
		failsAfter time.Duration
		slowUntil  int
		unmet      []string
	}{
		"sheds the excess":  {2, tooMany, quick, 25, nil},
		"collapses":         {3, tooMany, quick, 0, []string{throughCondition}},
		"queues":            {2, tooMany, quick, -1, []string{takenCondition}},
		"refuses slowly":    {2, tooMany, slow, 0, []string{refusalCondition}},
		"fails in any way":  {2, errors.New("broken"), quick, 0, []string{refusalCondition}},
		"recovers too late": {2, tooMany, quick, 26, []string{recoveryCondition}},
		"never recovers":    {2, tooMany, quick, 99, []string{recoveryCondition}},
	} {
		var requests atomic.Int64
		var report Report
		load.judgeSurge(&report, offerTo(t, load, func(second int) (time.Duration, error) {
			switch {
			case second >= 10 && second < 20 && requests.Add(1)%c.oneIn != 0:
				return c.failsAfter, c.failure
			case second >= 10 && second < 20 && c.slowUntil < 0: // Only the surge is slow.
				return 2 * slow, nil
			case second >= 20 && second < c.slowUntil:
				return slow, nil
			}
			return quick, nil
		}))
		if !slices.Equal(report.unmet(), c.unmet) {
			t.Errorf("%s: %+v", name, report.Conditions)
		}
	}
}

func TestQuickRefusalsDoNotHideAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var file pause
		refuseFor := func(period, gap time.Duration) {
			for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(gap) {
				file.after(time.Now(), time.Time{})
			}
		}
		refuseFor(time.Second, 10*time.Millisecond)
		if got := file.after(time.Now(), time.Now()); got != time.Second {
			t.Errorf("after a second of refusals: %v", got)
		}
		refuseFor(time.Minute, 10*time.Second)
		if got := file.after(time.Now(), time.Now().Add(time.Millisecond)); got != time.Millisecond {
			t.Errorf("for a file that is seldom written: %v", got)
		}
	})
}
