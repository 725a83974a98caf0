package simulation

import "testing"

// A change to the product may give this seed another history. TestALaggingReplicaDoesNotMakeAWaitForAStoreAnOldCopy has its story.
func TestALostStoreBesideAnOldMetaDiskStopsNoShardForGood(t *testing.T) {
	if err := RunUpgrading(990115, nil).Err; err != nil {
		t.Error(err)
	}
}
