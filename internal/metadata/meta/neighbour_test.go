package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// Six meta nodes: the root group is on meta-1, 2 and 3, shard 1 on 2, 3 and 4, shard 2 on 3, 4 and 5,
// shard 3 on 4, 5 and 6, and shard 4 on 5, 6 and 1. No disk is ever rolled back or emptied.
func shardBesideAStoppedOne(t *testing.T, lagging bool) {
	rig.Play(t, rig.Shape{Metas: 6, Replicas: 3, Shards: 5}, func(c *rig.Cluster) {
		name := c.NameIn(2)
		c.Must(c.Append(name, []byte("x")))
		c.Sleep(3 * time.Second)
		if lagging {
			c.CutPower("meta-6")
		}
		c.Must(c.Append(c.NameIn(5), []byte("x"))) // Shard 5 is on meta-6, 1 and 2.
		c.Sleep(3 * time.Second)

		// The power fails. All but meta-1 and meta-2 come back.
		for _, meta := range []string{"meta-1", "meta-2", "meta-3", "meta-4", "meta-5", "meta-6"} {
			c.CutPower(meta)
		}
		for _, meta := range []string{"meta-3", "meta-4", "meta-5", "meta-6"} {
			c.Start(meta)
		}
		c.Sleep(5 * time.Minute)
		if _, err := c.Files.Stat(context.Background(), name); err != nil {
			t.Errorf("shard 2 has had its three replicas and all stores for five minutes: %v", err)
			for _, p := range c.Inspector.Status(context.Background()).Problems {
				t.Logf("status: %s | %s", p.What, p.Advice)
			}
		}
	})
}

func TestAWholeShardRestartsBesideOneWhoseLastReplicaLags(t *testing.T) {
	t.Parallel()
	shardBesideAStoppedOne(t, true)
}

// This is the control.
func TestAWholeShardRestartsBesideOneWhoseLastReplicaIsCurrent(t *testing.T) {
	t.Parallel()
	shardBesideAStoppedOne(t, false)
}
