package task

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAQuantileFollowsTheWaitsUpAndDown(t *testing.T) {
	random, q := rand.New(rand.NewPCG(1, 2)), NewQuantile(10, time.Millisecond)
	for _, longest := range []time.Duration{time.Second, 10 * time.Millisecond, time.Microsecond} {
		for range 5000 {
			q.Note(time.Duration(random.Int64N(int64(longest))))
		}
		if got, want := q.Value(), max(longest*9/10, time.Millisecond); got < want*8/10 || got > want*12/10 {
			t.Errorf("with waits of up to %v it stands at %v, want about %v", longest, got, want)
		}
	}
}
