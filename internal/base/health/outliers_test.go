package health

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyALeaderThatStandsOutIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		usual, extra time.Duration
		want         bool
	}{
		"twice as slow":      {40 * time.Millisecond, 40 * time.Millisecond, true},
		"a little slower":    {40 * time.Millisecond, 5 * time.Millisecond, false},
		"slower, but prompt": {time.Millisecond, 5 * time.Millisecond, false},
		"all are slow":       {time.Second, 0, false},
	} {
		random, l := rand.New(rand.NewPCG(1, 2)), NewOutliers()
		for i := range 9000 {
			leader, took := uint64(i%3+1), c.usual+time.Duration(random.Int64N(int64(c.usual/4)))
			if leader == 1 {
				took += c.extra
			}
			l.Note(leader, took, time.Duration(i)*time.Millisecond)
		}
		if first, others := l.TakeLateReports(1), l.TakeLateReports(2)+l.TakeLateReports(3); (first > 0) != c.want || others > 0 {
			t.Errorf("%s: %d late reports for that leader, and %d of the others", name, first, others)
		}
	}
}

// All sound commits are nearly late here, which must not hide a leader that stalls now and then.
func TestALeaderThatStallsStandsOutAmongVerySteadyOnes(t *testing.T) {
	random, l := rand.New(rand.NewPCG(1, 2)), NewOutliers()
	for i := range 8000 {
		leader, took := uint64(i%8+1), 13*time.Millisecond+time.Duration(random.Int64N(int64(time.Millisecond)))
		if leader == 1 && random.IntN(8) == 0 {
			took += 10 * time.Millisecond
		}
		l.Note(leader, took, time.Duration(i)*time.Millisecond)
	}
	if first, second := l.TakeLateReports(1), l.TakeLateReports(2); first < 1000/LateOdds || second > 0 {
		t.Errorf("%d late reports for that leader, and %d for another", first, second)
	}
}
