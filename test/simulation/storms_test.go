package simulation

import (
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

// Any change to the product gives these seeds other histories. About one seed in 350 shows it, as the last of these did when it was added.
func TestBusyHistoriesStayWithinTheLimitOnSteps(t *testing.T) {
	knownbug.Open(t, "simulation-storms")
	for _, seed := range []uint64{9720084, 12100855, 13710077, 14100216, 14100597, 31600618, 41200151} {
		if err := RunReshaping(seed, nil).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A change to the product may give this seed another history.
func TestNoSoundNodeIsTakenForDownWhileTheRootGroupMoves(t *testing.T) {
	knownbug.Open(t, "moving-root-takes-nodes-for-down")
	if err := RunReshaping(52000410, nil).Err; err != nil {
		t.Error(err)
	}
}
