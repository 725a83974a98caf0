package simulation

import (
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

// A change to the product may give this seed another history.
func TestNoSoundNodeIsTakenForDownWhileTheRootGroupMoves(t *testing.T) {
	if err := RunReshaping(52000410, nil).Err; err != nil {
		t.Error(err)
	}
}

// A change to the product may give this seed another history.
func TestALossyNetworkKeepsTheCallsToAPanelWithinTheirBudget(t *testing.T) {
	knownbug.Open(t, "lossy-network-multiplies-metadata-work")
	if err := RunUpgrading(730038, nil).Err; err != nil {
		t.Error(err)
	}
}
