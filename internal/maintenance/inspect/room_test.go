package inspect

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/storage/placement"
)

func TestTheRoomIsWhatFillingTheEmptiestPlacesGives(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		free := make([]int64, random.IntN(7))
		for i := range free {
			free[i] = random.Int64N(1 << random.IntN(7))
		}
		left, want := slices.Sorted(slices.Values(free)), int64(0)
		for first := len(left) - placement.Copies; first >= 0 && left[first] > 0; want++ {
			for i := range left[first:] {
				left[first+i]--
			}
			slices.Sort(left)
		}
		if got := roomForCopies(free); got != want {
			t.Fatalf("places with %v have room for %d, want %d", free, got, want)
		}
	}
}
