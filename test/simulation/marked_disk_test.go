package simulation

import (
	"errors"
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

// A change to the product may give these seeds other histories.
func TestALostStoreBesideAnOldMetaDiskStopsNoShardForGood(t *testing.T) {
	knownbug.Open(t, "old-meta-disk-and-lost-store-stop-shards")
	if err := errors.Join(RunReshaping(990141, nil).Err, RunUpgrading(990115, nil).Err); err != nil {
		t.Error(err)
	}
}
