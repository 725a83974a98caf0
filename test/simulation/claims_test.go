package simulation

import (
	"cmp"
	"testing"
)

func TestErasing(t *testing.T) {
	ran, exercised := runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+14)/15), RunErasing)
	requireSome(t, ran, exercised, erasureConfirmed, readerNamed)
}

func TestShortOfRoom(t *testing.T) {
	ran, exercised := runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+14)/15), RunShortOfRoom)
	requireSome(t, ran, exercised, servedWithoutZone, redundancyDenied, zoneRebuilt, rebuildExplained)
}

func requireSome(t *testing.T, ran int, exercised map[string]int, wanted ...string) {
	for _, what := range wanted {
		if t.Logf("%s: %d", what, exercised[what]); ran >= 100 && exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}
