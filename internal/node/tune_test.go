package node

import (
	"math/rand/v2"
	"testing"
)

func TestTheTimersSlackChangesOnlyWithALastingChangeOfLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var load busyness
	for _, stretch := range []struct {
		seconds     int
		least, most float64
		busy        bool
	}{{60, 0, 0.7, false}, {2, 2, 8, true}, {60, 0.45, 3, true}, {3, 0, 0, true}, {5, 1, 2, true}, {60, 0, 0.3, false}} {
		changes := 0
		for range stretch.seconds {
			if before := load.busy; load.sample(stretch.least+random.Float64()*(stretch.most-stretch.least)) != before {
				changes++
			}
		}
		if load.busy != stretch.busy || changes > 1 {
			t.Errorf("after %+v it is busy: %v, having changed %d times", stretch, load.busy, changes)
		}
	}
}
