package simulation

import (
	"errors"
	"testing"
)

// A change to the product may give these seeds other histories. TestALaggingReplicaDoesNotMakeAWaitForAStoreAnOldCopy has their story.
func TestALostStoreBesideAnOldMetaDiskStopsNoShardForGood(t *testing.T) {
	t.Parallel()
	if err := errors.Join(RunReshaping(990141, nil).Err, RunUpgrading(990115, nil).Err); err != nil {
		t.Error(err)
	}
}
