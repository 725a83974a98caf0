package flow

import (
	"slices"
	"testing"
	"time"
)

func TestWorkWaitsForTheWorkBeforeIt(t *testing.T) {
	for name, c := range map[string]struct {
		burst, longestWait time.Duration
		want               []time.Duration
	}{
		"idle time is not saved": {0, time.Hour, []time.Duration{0, 10, 20, 30}},
		"a burst is":             {15, time.Hour, []time.Duration{0, 0, 5, 15}},
		"waits are bounded":      {0, 15, []time.Duration{0, 10, 15, 15}},
	} {
		var rate Rate
		for _, now := range []time.Duration{time.Minute, time.Hour} {
			var waits []time.Duration
			for range c.want {
				waits = append(waits, rate.ReserveWithin(now, 10, c.burst, c.longestWait))
			}
			if !slices.Equal(waits, c.want) {
				t.Errorf("%s: at %v the waits are %v, not %v", name, now, waits, c.want)
			}
		}
	}
}
