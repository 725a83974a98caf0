package repair

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

// Each drawn length stands for a thousandth of the store's copies.
func TestAPassOfTheScrubFitsIntoAMonthAtAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		storeBytes, usual, spread := math.Pow(10, 9+4.7*random.Float64()), math.Pow(10, 4+4*random.Float64()), 2*random.Float64()
		var lengths []int64
		var sum float64
		for range 1000 {
			lengths = append(lengths, 1+int64(min(usual*math.Exp(spread*random.NormFloat64()), 128<<20)))
			sum += float64(lengths[len(lengths)-1])
		}
		each := storeBytes / sum
		pace, took := scrubPaceFor(int64(storeBytes), int64(1000*each), leastHardDiskBytes), 0.0
		for _, length := range lengths {
			took += each * (pace.beyondBytes(length) + flow.Cost(length, pace.bytesPerSecond)).Seconds()
		}
		if took > (scrubPass + time.Hour).Seconds() {
			t.Errorf("%.0f bytes in %.0f copies take %.1f days", storeBytes, 1000*each, took/86400)
		}
	}
	if pace := scrubPaceFor(15e12, 250_000, leastHardDiskBytes); pace.bytesPerSecond > 7.5e6 {
		t.Errorf("15 TB are read at %.0f bytes a second", pace.bytesPerSecond)
	}
}
