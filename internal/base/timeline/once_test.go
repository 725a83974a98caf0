package timeline_test

import (
	"math/rand/v2"
	"testing"

	"fernhill.example/quarry/internal/base/timeline"
)

// forkedLog has the same entries as another up to an index, and different ones after it.
type forkedLog struct{ term, forkAfter, fork uint64 }

func (l forkedLog) stamp(index uint64) uint64 {
	if index > l.forkAfter {
		return index*4 + l.fork
	}
	return index * 4
}

func (l forkedLog) stretch(point, last uint64) timeline.Stretch {
	stamps := []uint64{}
	for index := point; index <= last; index++ {
		stamps = append(stamps, l.stamp(index))
	}
	return stretch(l.term, point, stamps...)
}

// The model is a store that gets every byte, and a leader that looks up the store's end.
func TestAStoreTakesAShortUpdateOnlyAsItWouldTheWholeOne(t *testing.T) {
	random, outcomes := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for range 50_000 {
		ownLog := forkedLog{2, 10 + random.Uint64N(12), 1}
		toldLog := forkedLog{2 + random.Uint64N(8)/7, ownLog.forkAfter, 1 + random.Uint64N(2)}
		ownPoint, toldPoint := 10+random.Uint64N(5), 10+random.Uint64N(8)
		own, told := ownLog.stretch(ownPoint, ownPoint+random.Uint64N(4)), toldLog.stretch(toldPoint, toldPoint+random.Uint64N(4))
		whole, reach := &timeline.Update{Latest: told.Point, Entries: told.Entries}, random.Uint64N(5)
		onPath := own.Point.SharesTerm(told.Point) && own.StampAt(own.LastIndex()) == toldLog.stamp(own.LastIndex())
		if onPath && own.LastIndex()+reach >= toldPoint {
			whole.Checked, whole.CheckedTail = own.Point, own.Tail()
		}
		short := &timeline.Update{Latest: told.Point, Entries: told.Entries}
		for index := toldPoint - reach; index < toldPoint; index++ {
			short.EarlierStamps = append(short.EarlierStamps, toldLog.stamp(index))
		}
		sentUpTo := 9 + random.Uint64N(10)
		short = short.WithoutBytesUpTo(sentUpTo)

		want, outcome := own.Take(whole), "taken"
		lacksBytes := min(sentUpTo, told.LastIndex()) > max(own.LastIndex(), toldPoint)
		if lacksBytes {
			want, outcome = own, "lacking"
		} else if want.Equal(own) {
			outcome = "unchanged"
		}
		outcomes[outcome]++
		got := own.Take(short)
		if !got.Equal(want) || own.Awaits(short) != (lacksBytes && own.Point.SharesTerm(told.Point)) {
			t.Fatalf("%v makes %v of %v, and not %v", own, got, short, want)
		}
		for i, entry := range got.Entries {
			if !entry.EqualVT(want.Entries[i]) {
				t.Fatalf("%v makes %v of %v", own, got, short)
			}
		}
	}
	if len(outcomes) < 3 {
		t.Errorf("the outcomes were %v", outcomes)
	}
}

func TestAnUnknownStampBridgesNoGap(t *testing.T) {
	own := stretch(2, 10, 0)
	if got := own.Take(&timeline.Update{Latest: stretch(2, 11, 110).Point, EarlierStamps: []uint64{0}}); !got.Equal(own) {
		t.Errorf("the store has %v", got)
	}
}

// The leader has found that the store's tail may be replaced, but its own entry in that place is another.
func TestAStampDoesNotStandForAForksEntry(t *testing.T) {
	own, told := stretch(2, 10, 100, 110), stretch(2, 10, 100, 111, 120)
	update := &timeline.Update{Latest: told.Point, Entries: told.Entries, Checked: own.Point, CheckedTail: own.Tail()}
	if got := own.Take(update.WithoutBytesUpTo(11)); !got.Equal(own) || !own.Take(update).Equal(told) {
		t.Errorf("the store has %v", got)
	}
}
