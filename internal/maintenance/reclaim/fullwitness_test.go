package reclaim_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Another program takes the last free byte of one store's disk, and then the meta nodes restart.
func TestAStoreWithoutAFreeByteStillDeletesAfterTheMetaNodesRestart(t *testing.T) {
	knownbug.Open(t, "full-store-never-deletes-again")
	for name, restart := range map[string]bool{"the meta nodes restart": true, "control: they do not": false} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 3}, func(c *rig.Cluster) {
				ctx, content := context.Background(), make([]byte, 4<<20)
				_, _ = rand.NewChaCha8([32]byte{}).Read(content)
				for i := range 8 {
					c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, content))
				}
				c.Sleep(2 * time.Minute)
				full := c.Disks["store-1"]
				full.CapacityBytes = full.UsedBytes()
				c.Sleep(2 * time.Minute)
				if restart {
					for _, meta := range []string{"meta-1", "meta-2", "meta-3"} {
						c.CutPower(meta)
					}
					for _, meta := range []string{"meta-1", "meta-2", "meta-3"} {
						c.Start(meta)
					}
					c.Sleep(time.Minute)
				}
				for i := range 8 {
					_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: fmt.Sprint("default/", i)})
					c.Must(err)
				}
				c.Sleep(30 * time.Minute)
				err := c.Append("default/new", []byte("x"))
				if used := full.UsedBytes(); used > 1<<20 || err != nil {
					t.Errorf("30 minutes after all files were deleted, store-1 holds %d MiB and store-2 %d MiB; an append gets: %v",
						used>>20, c.Disks["store-2"].UsedBytes()>>20, err)
				}
			})
		})
	}
}
