package reclaim_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestSpaceReturnsWhileAMetaNodeKeepsRestarting(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 2}, func(c *rig.Cluster) {
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, make([]byte, 2<<20)))
		c.Sleep(time.Minute)
		c.Processes["repacker-1"].Kill() // Its leases stay.
		c.Must(c.Write(catalog.Verb_VERB_DELETE, "default/file", 0, nil))
		for range 4 {
			c.Processes["meta-1"].Kill()
			c.Sleep(2 * time.Second)
			c.Start("meta-1")
			c.Sleep(28 * time.Second)
		}
		stored := c.Inspector.Status(context.Background()).StoredBytes
		c.Check(stored == 0, "the stores still have %d bytes", stored)
	})
}
