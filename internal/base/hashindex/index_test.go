package hashindex_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/hashindex"
)

func TestAHashLeadsToItsPlaces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var index hashindex.Index
		for range 2 {
			want := map[uint64][]uint32{7 << 32: nil}
			for place, half := range rapid.SliceOfN(rapid.Uint32(), 0, 200).Draw(t, "hashes") {
				hash := uint64(half) << 32
				index.Add(hash, uint32(place))
				want[hash] = append(want[hash], uint32(place)+1000)
			}
			for hash, places := range want {
				var got []uint32
				for slot := range index.Find(hash) {
					slot.Move(slot.Place() + 1000)
				}
				for slot := range index.Find(hash) {
					got = append(got, slot.Place())
				}
				if slices.Sort(got); !slices.Equal(got, places) {
					t.Fatalf("%x leads to %v, not %v", hash, got, places)
				}
			}
			index.Clear()
		}
	})
}
