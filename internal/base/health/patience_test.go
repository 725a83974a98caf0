package health_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/health"
)

func TestPatienceFollowsTheUsualWaitUpAndDown(t *testing.T) {
	const least, most = 2 * time.Millisecond, 100 * time.Millisecond
	patience, random := health.NewPatience(least, most), rand.New(rand.NewPCG(1, 2))
	for _, trip := range []time.Duration{100 * time.Microsecond, 7 * time.Millisecond, time.Second, 15 * time.Millisecond, 100 * time.Microsecond} {
		hedged := 0
		for i := range 1200 {
			took := trip + time.Duration(random.ExpFloat64()*float64(trip)/2)
			if i%50 == 0 { // A hung peer says nothing about the others.
				took = time.Minute
			} else if i >= 200 && took > patience.Value() {
				hedged++
			}
			patience.Note(took)
		}
		if got := patience.Value(); got < least || got > min(max(4*trip, least+least/4), most) || trip < most && hedged > 80 || patience.HasGrown() != (trip > least) {
			t.Errorf("at a trip of %v the patience is %v, and %d waits of 1,000 were hedged", trip, got, hedged)
		}
	}
}
