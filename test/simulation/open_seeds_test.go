package simulation

import (
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

func TestAFolderThatWasGivenUpStopsNoGroup(t *testing.T) {
	t.Parallel()
	if err := RunRecovered(3302030, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestFaultsOfDisksAndNetworksStayWithinTheBudgets(t *testing.T) {
	knownbug.Open(t, "other-faults-exceed-the-budget")
	for _, seed := range []uint64{3302020, 3302022} {
		if err := RunTrashing(seed, nil).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
