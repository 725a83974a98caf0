package timeline

import "testing"

func TestAHistoryContainsOnlyThePointsThatItHasPassedThrough(t *testing.T) {
	const first, second, fork, foreign = 11, 22, 33, 44
	founded := (*History)(nil).Begin(first, 2, 0)
	restarted := founded.Begin(second, 100, 0)
	forked := founded.Begin(fork, 50, 0) // A copy from index 49, which has run on.
	recovered := founded.Begin(fork, 50, 1)
	for name, c := range map[string]struct {
		history   *History
		lastIndex uint64
		point     *Point
		want      bool
	}{
		"its last entry":                        {founded, 60, founded.Point(1, 60, 2), true},
		"an entry beyond its end":               {founded, 60, founded.Point(1, 61, 2), false},
		"an entry of an earlier timeline":       {restarted, 200, founded.Point(1, 99, 2), true},
		"a timeline that came later":            {founded, 500, restarted.Point(1, 100, 3), false},
		"an entry from before a fork":           {forked, 500, founded.Point(1, 49, 2), true},
		"an index that a fork has overtaken":    {forked, 500, founded.Point(1, 50, 2), false},
		"what the operator has given up":        {recovered, 50, restarted.Point(1, 200, 3), true},
		"a recovery that it took no part in":    {restarted, 500, recovered.Point(1, 50, 3), false},
		"another founding, even after recovery": {recovered, 500, (*History)(nil).Begin(foreign, 2, 0).Point(1, 2, 2), false},
		"anything, before its founding":         {nil, 1, founded.Point(1, 1, 1), false},
	} {
		if got := c.history.Contains(c.point, c.lastIndex); got != c.want {
			t.Errorf("%s: contained is %v", name, got)
		}
	}
}

func TestAHistoryIsBoundedAndStillContainsWhatItHasForgotten(t *testing.T) {
	history := (*History)(nil).Begin(1, 1, 0)
	early := history.Point(1, 5, 1)
	for id := uint64(2); id < 3*maxTimelines; id++ {
		history = history.Begin(id, 10*id, 0)
	}
	if len(history.Timelines) != maxTimelines || !history.Contains(early, 1<<20) {
		t.Errorf("it has %d timelines, and contains the early point: %v", len(history.Timelines), history.Contains(early, 1<<20))
	}
}

func TestTwoStartsFromOneBackupGetDifferentFloors(t *testing.T) {
	const year2030, second = 1_893_456_000_000_000_000, 1_000_000_000
	backup := &History{}
	backup.Floor = backup.NextFloor(1, 0, 0, year2030)
	first, later := backup.NextFloor(3, 0, 0, year2030+second), backup.NextFloor(5, 0, 0, year2030+2*second)
	if first < backup.Floor+1_000_000 || later < first+1_000_000 {
		t.Errorf("the floors are %d, %d and %d", backup.Floor, first, later)
	}
	// The clocks have been set back.
	if one, other := backup.NextFloor(1<<30|1, 0, 0, 0), backup.NextFloor(1<<33|1, 0, 0, 0); one <= later || other <= later || one == other {
		t.Errorf("without a clock the floors are %d and %d", one, other)
	}
	if recovered := backup.NextFloor(7, 1, 0, 0); recovered < backup.Floor+Floor(1) {
		t.Errorf("a recovery goes on from %d", recovered)
	}
	if fooled := backup.NextFloor(7, 1, 1<<64-1, year2030); fooled > maxFloor-1<<49 {
		t.Errorf("a witness has pushed the floor to %d", fooled)
	}
	if highest := backup.NextFloor(9, MaxRecoveries, 0, 1<<63-1); highest >= 1<<52 {
		t.Errorf("%d does not fit into an id", highest)
	}
}
