package cli

import (
	"math"
	"testing"
)

func TestASumOfSizesStopsAtTheLargestNumber(t *testing.T) {
	var sum int64
	for range 8200 {
		sum = addSizes(sum, 1<<50)
	}
	if sum != math.MaxInt64 || addSizes(1, 2) != 3 {
		t.Errorf("8,200 files of 1 PiB have %d bytes", sum)
	}
}
