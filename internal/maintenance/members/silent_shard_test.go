package members_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// In a full cluster, writes to the running shard would wait for that room.
func TestAnEmptyStoreIsGivenCopiesWhileAShardIsDown(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 5}, func(c *rig.Cluster) {
		drain(c, "store-5")
		fill(c, 20)
		c.CutPower("meta-3")
		c.Must(c.Operator().Undrain(context.Background(), "store-5"))
		c.Sleep(3 * time.Minute)
		c.Check(c.Meta.IsDown(2) && member(c, "store-5").StoredBytes > 2<<20, "the running shard has moved nothing")
	})
}
