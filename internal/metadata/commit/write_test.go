package commit

import (
	"testing"

	"fernhill.example/quarry/internal/base/timeline"
)

func TestAStoreThatKeepsAnUpdateAgreesOnlyToItsVeryEntries(t *testing.T) {
	point := func(term, index, stamp uint64) *timeline.Point {
		return &timeline.Point{Group: 1, Timeline: 7, Term: term, Index: index, Stamp: stamp}
	}
	told, seen := &timeline.Update{Latest: point(2, 10, 100), Entries: []*timeline.TailEntry{{Stamp: 110}}}, &timeline.Points{}
	seen.SetGroup(1, told.Latest, told.Stretch().Tail(), nil)
	for p, want := range map[*timeline.Point]bool{
		point(2, 10, 100): true, point(2, 11, 110): true,
		point(2, 10, 101): false, point(2, 11, 111): false, point(2, 9, 90): false, point(2, 12, 120): false, point(1, 11, 110): false,
	} {
		if keepsEntry(seen, told, p) != want {
			t.Errorf("%v: want %v", p, want)
		}
	}
}
