package meta

import (
	"testing"
	"time"
)

func TestOnlyALeaderWhoseRoundsOverlapOnASlowNetworkKeepsACadence(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		name              string
		gap, commit, want time.Duration
	}{
		{"busy, over a network", 2 * ms, 4 * ms, 4 * ms},
		{"busy, and starved", 2 * ms, 80 * ms, longestCadence},
		{"nearly idle, and starved", time.Second, 80 * ms, 0},
		{"lightly loaded", 6 * ms, 4 * ms, 0},
		{"busy, with quick commits", ms, 2 * ms, 0},
	} {
		times := newRoundTimes()
		for round := range time.Duration(500) {
			cadence := times.begin(round * test.gap)
			times.end(test.commit+cadence, cadence)
		}
		if got := times.begin(500 * test.gap); got < test.want*9/10 || got > test.want*11/10 {
			t.Errorf("%s: the cadence is %v, not %v", test.name, got, test.want)
		}
	}
}
