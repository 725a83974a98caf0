package meta_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

func TestALeaderThatIsCutOffFromTheStoresPausesWritesBriefly(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		const promised = 1500 * time.Millisecond
		leader := gather(c)
		longestAppend(c, 12*time.Second) // The failure detector forgets the idle gaps.
		cutOnlyFromStores(c, leader)
		took := longestAppend(c, time.Second)
		c.Check(took <= promised, "writes paused for %v after %s lost its way to the stores", took, leader)
	})
}
