package store

import (
	"testing"
	"time"
)

func TestAFetchRestsOnlyOnABusyStoreAndNeverOverALastCopy(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		appendGap, idle, work time.Duration
		sources               int
		want                  time.Duration
	}{
		"busy":               {5 * ms, 0, 20 * ms, 2, 100 * ms},
		"writers moved on":   {5 * ms, 30 * time.Second, 20 * ms, 2, 100 * ms},
		"a slow link":        {5 * ms, 0, 9 * time.Second, 2, longestRest},
		"the last copy":      {5 * ms, 0, 20 * ms, 1, 0},
		"lightly loaded":     {100 * ms, 0, 20 * ms, 2, 0},
		"the load has ended": {5 * ms, 2 * time.Minute, 20 * ms, 2, 0},
	} {
		var writers traffic
		var now time.Duration
		for range 1000 {
			now += c.appendGap
			writers.noteAppend(now)
		}
		if got := writers.restAfter(now+c.idle, now+c.idle+c.work, &FetchRequest{Sources: make([]*Source, c.sources)}); got != c.want {
			t.Errorf("%s: it rests for %v, not %v", name, got, c.want)
		}
	}
}
