package raftgroup

import "testing"

func TestManyGroupsShareTheLogThatAHostKeepsByTheirTraffic(t *testing.T) {
	const most = 8 << 20
	for story, c := range map[string]struct{ own, all, want int64 }{
		"one of three":        {100, 300, most},
		"one of 64":           {100, 6400, most / 4},
		"the busiest of many": {900, 6400, most},
		"an idle one":         {0, 6400, most / 8},
		"all are empty":       {0, 0, most / 8},
	} {
		if got := usualRetention(most, c.own, c.all); got != c.want {
			t.Errorf("%s keeps %d bytes, not %d", story, got, c.want)
		}
	}
}
