package simulation

import (
	"cmp"
	"testing"
)

func TestSuspendedLeaders(t *testing.T) {
	ran, exercised := runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+19)/20), RunSuspendedLeaders)
	if ran > 0 && exercised[stampChecked] == 0 {
		t.Errorf("never exercised: %s", stampChecked)
	}
}
