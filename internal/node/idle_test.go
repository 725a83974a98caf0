package node_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/test/rig"
)

// A shard still has two leases renewed eight times a minute, in calls that it shares with
// the others, and is scanned for repairs and scrubbed twice.
func TestAnIdleClusterMakesFewRequestsForEachShard(t *testing.T) {
	const few, many, mostPerShard = 4, 64, 25
	requests := map[int]int{}
	for _, shards := range []int{few, many} {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: shards}, func(c *rig.Cluster) {
			c.Sleep(20 * time.Second)
			c.Overhear = func(string, rpc.Message, rpc.Message) { requests[shards]++ }
			c.Sleep(time.Minute)
		})
	}
	perShard := (requests[many] - requests[few]) / (many - few)
	t.Log("requests a minute:", requests)
	if perShard > mostPerShard {
		t.Errorf("each further shard costs %d requests a minute", perShard)
	}
}
