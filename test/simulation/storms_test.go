package simulation

import "testing"

// A change to the product may give this seed another history.
func TestNoSoundNodeIsTakenForDownWhileTheRootGroupMoves(t *testing.T) {
	if err := RunReshaping(52000410, nil).Err; err != nil {
		t.Error(err)
	}
}

// A change to the product may give this seed another history.
func TestALossyNetworkKeepsTheCallsToAPanelWithinTheirBudget(t *testing.T) {
	if err := RunUpgrading(730038, nil).Err; err != nil {
		t.Error(err)
	}
}
