package files

import (
	"testing"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// What a lost history has overwritten is back as it was, and looks older than the caller's version.
func TestNoBytesAreKnownFromAnotherFileOrALostHistory(t *testing.T) {
	w := Wanted{File: 1, EarlierRewrite: 7, EarlierAsOf: 100}
	for info, want := range map[*catalog.Info]int64{{File: 1}: 100, {File: 1, RecoveredVersion: 7}: 100, {File: 1, RecoveredVersion: 8}: 0, {File: 2}: 0} {
		if got := w.knownBefore(info); got != want {
			t.Errorf("of %v all before %d is known, want %d", info, got, want)
		}
	}
}
