package meta_test

import (
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// Each of the two leaders that the gateway does not reach may be named only by the other.
func TestAGatewayThatReachesOneMetaNodeFindsAWayToEveryLeader(t *testing.T) {
	t.Parallel()
	for _, reached := range allMetas {
		for _, paused := range allStores {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 3, Stores: 4}, func(c *rig.Cluster) {
				cutBetween(c, slices.DeleteFunc(slices.Clone(allMetas), func(name string) bool { return name == reached }), "gateway-1")
				c.Processes[paused].Pause()
				for began := c.Runtime.Elapsed(); c.Runtime.Elapsed()-began < 30*time.Second; c.Sleep(time.Second) {
					putInEachShard(c)
				}
				c.Check(len(putInEachShard(c)) == 3, "through %s, and without %s, some shard takes no write", reached, paused)
			})
		}
	}
}
