package meta_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// Only one node of three is unwell at any time.
func TestALeaderThatStuttersHandsOverThoughAnotherHasStutteredBefore(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		gather(c)
		defer keepAppending(c, 20*time.Millisecond)()
		for _, which := range []string{"first", "second"} {
			c.Sleep(10 * time.Second)
			leader := shardLeaders(c)[0]
			stop := keepStopping(c, 100*time.Millisecond, 500*time.Millisecond, leader)
			c.Sleep(10 * time.Second)
			c.Check(leadsNothing(c, leader), "%s, the %s to stutter, still leads after 10 s. Cooling down: %v", leader, which, coolingDownIn(c))
			stop()
		}
	})
}
