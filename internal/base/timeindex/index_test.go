package timeindex

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheEncodingIsThatOfBackups(t *testing.T) {
	runs := []Run{{Length: 300, First: 5, Last: 5}, {Length: 1, First: 7, Last: 7, Hole: true}, {Length: 2, First: 7, Last: 9}}
	index := Of(runs...)
	if !slices.Equal(index, Index{172, 2, 20, 1, 10, 2, 1, 2}) || !slices.Equal(slices.Collect(index.Runs()), runs) {
		t.Errorf("got %v", index)
	}
	if !index.Describes(303) || index.Describes(302) || index.Describes(304) || index[:7].Describes(301) {
		t.Error("it is taken for the index of other bytes")
	}
}

func TestAnIndexThatIsTooLongWidensItsTimes(t *testing.T) {
	for _, most := range []int{1, 20, 300, MaxBytes} {
		b, second := Builder{MostBytes: most}, int64(1e9)
		var seconds []int64
		for range 500 {
			second += rand.Int64N(1 << rand.IntN(10))
			seconds = append(seconds, slices.Repeat([]int64{second}, 1+rand.IntN(5))...)
			b.Add(Run{Length: int64(len(seconds)) - b.Length(), First: second, Last: second})
		}
		index := b.Index()
		if len(index) > max(most, 16) || !index.Describes(int64(len(seconds))) {
			t.Fatalf("%d bytes within %d, for %v", len(index), most, index.Hull())
		}
		cursor := index.Cursor()
		for _, i := range rand.Perm(len(seconds)) {
			if r := cursor.Slice(int64(i), int64(i+1)).Hull(); r.Length != 1 || r.First > seconds[i] || r.Last < seconds[i] || most == MaxBytes && r.First != r.Last {
				t.Fatalf("within %d bytes, byte %d of second %d has %v", most, i, seconds[i], r)
			}
		}
	}
}

func FuzzAnIndexThatPassesCanBeCut(f *testing.F) {
	f.Add([]byte{172, 2, 20, 1, 10, 2, 1, 2})
	f.Add([]byte{1, 255, 255, 255, 255, 255, 255, 255, 255, 127, 1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		index := Index(encoded)
		if hull := index.Hull(); index.Describes(hull.Length) && (hull.Last < hull.First || !index.Cursor().Slice(0, hull.Length/2).Describes(hull.Length/2)) {
			t.Errorf("%v has %v", index, hull)
		}
	})
}
