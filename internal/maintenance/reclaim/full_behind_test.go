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

// TestAStoreThatRestartsKeepsRoomToRepackItsStagedBytes, with other slabs made before each restart.
// They stand for uploads, which go on while repacking is paused. The smaller number is the control.
func TestAStoreThatRestartsKeepsRoomForStagedBytesBehindNewerSlabs(t *testing.T) {
	knownbug.Open(t, "restarted-store-stays-full")
	for _, newer := range []int{100, 300} {
		t.Run(fmt.Sprint(newer), func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
				ctx, content := context.Background(), make([]byte, 100<<10)
				_, _ = rand.NewChaCha8([32]byte{}).Read(content)
				stores, written := []string{"store-1", "store-2", "store-3"}, 0
				for _, store := range stores {
					c.Disks[store].CapacityBytes = 40 << 20
				}
				c.Must(c.Repacker.Pause(ctx))
				for _, files := range []int{160, 85, 40, 1000} {
					for limit := written + files; written < limit && c.Append(fmt.Sprint("default/", written), content) == nil; written++ {
						if written > 160 && written%10 == 0 && written < limit-files+30 {
							c.Sleep(11 * time.Second) // The store may restore its reservations that late.
						}
					}
					c.Sleep(15 * time.Second)
					if c.Healthy() && files < 1000 {
						c.PlantSlabs(newer, stores...)
					}
					for _, store := range stores {
						c.CutPower(store)
						c.Start(store)
					}
					c.Sleep(20 * time.Second)
				}
				c.Must(c.Repacker.Resume(ctx))
				c.Sleep(15 * time.Minute)
				backlog := c.Inspector.Status(ctx).Repack.BacklogFiles
				for i := 0; i < written; i += 3 {
					_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: fmt.Sprint("default/", i)})
					c.Must(err)
				}
				c.Sleep(20 * time.Minute)
				err := c.Append("default/new", content)
				t.Logf("%d files; %d waited for a repack 15 minutes after it was resumed", written, backlog)
				c.Check(err == nil, "20 minutes after a third of the files were deleted: %v; the backlog is %d", err, c.Inspector.Status(ctx).Repack.BacklogFiles)
			})
		})
	}
}
