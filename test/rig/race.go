package rig

import (
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// SkipUnderRaceDetector is for a test that does all its work in simulated worlds, which the detector slows tenfold.
// Races between worlds, on a package's variables, are for test/simulation to find: it runs its seeds side by side.
func SkipUnderRaceDetector(t *testing.T) {
	t.Helper()
	if testcluster.RaceDetector() {
		t.Skip("one task runs at a time, so the race detector has nothing to see")
	}
}
