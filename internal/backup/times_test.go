package backup

import (
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/timeindex"
)

func TestAGapThatEndedARoundGetsTheTimeOfTheNextByte(t *testing.T) {
	written := func(length, second int64) timeindex.Run {
		return timeindex.Run{Length: length, First: second, Last: second}
	}
	gap := func(length, second int64) timeindex.Run {
		return timeindex.Run{Length: length, First: second, Last: second, Hole: true}
	}
	c := content{times: []times{
		{0, timeindex.Of(written(4, 10), gap(46, 11))}, {50, timeindex.Of(gap(50, 12))}, {100, timeindex.Of(written(5, 20), gap(5, 21))},
	}}
	want := []timeindex.Run{written(4, 10), gap(96, 20), written(5, 20), gap(5, 21)}
	if got := slices.Collect(c.timesOf(110, timeindex.Run{First: 10, Last: 21}).Runs()); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
