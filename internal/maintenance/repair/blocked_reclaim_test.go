package repair_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestAReclaimSaysWhyASlabCannotBeRead(t *testing.T) {
	t.Parallel()
	const hurt, deleted = "default/hurt", "default/deleted"
	for cause, test := range map[string]struct {
		harm, mend func(*rig.Cluster, *catalog.Slab)
	}{
		"lost in all copies": {
			harm: func(c *rig.Cluster, slab *catalog.Slab) {
				for i, store := range slab.Stores() {
					flip(c, store, fileOf(slab, i), offsetOf(c, hurt)+100)
				}
			},
			mend: func(c *rig.Cluster, _ *catalog.Slab) { c.Must(c.Write(catalog.Verb_VERB_DELETE, hurt, 0, nil)) },
		},
		"stores that are down": {
			harm: func(c *rig.Cluster, slab *catalog.Slab) {
				for _, store := range slab.Stores() {
					c.CutPower(store)
					c.Sleep(15 * time.Second) // The panels move on.
				}
			},
			mend: func(c *rig.Cluster, slab *catalog.Slab) {
				c.Start(slab.Copies[0].Store)
				c.Until("the move", 15*time.Minute, func() bool {
					progress, err := c.Repacker.Reclaiming(context.Background())
					return err == nil && progress.Slabs == 0 && strings.Contains(progress.WaitsFor, slab.Copies[1].Store)
				})
				c.Start(slab.Copies[1].Store)
				c.Start(slab.Copies[2].Store)
			},
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 8, Shards: 1}, func(c *rig.Cluster) {
				ctx := context.Background()
				mounts{Cluster: c}.pack(hurt, noise(100_000))
				mounts{Cluster: c}.pack(deleted, noise(1000))
				c.Sleep(2 * time.Minute)
				slab := recordOfLastSlab(c, hurt)
				c.Check(slab.Id == recordOfLastSlab(c, deleted).Id, "the files share no slab")
				c.Must(c.Write(catalog.Verb_VERB_DELETE, deleted, 0, nil))
				test.harm(c, slab)
				c.Must(c.Repacker.Reclaim(ctx))
				c.Sleep(time.Minute)
				for range 30 {
					progress, err := c.Repacker.Reclaiming(ctx)
					c.Check(err == nil && !progress.Done && strings.Contains(progress.WaitsFor, cause), "%+v, %v", progress, err)
					c.Sleep(time.Second)
				}
				test.mend(c, slab)
				c.Until("the end", 15*time.Minute, func() bool {
					progress, err := c.Repacker.Reclaiming(ctx)
					return err == nil && progress.Done && progress.WaitsFor == ""
				})
			})
		})
	}
}
