package reclaim_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

// putUntilFull writes numbered files with a pause between them, which decides how many share a slab.
func putUntilFull(c *rig.Cluster, tier entry.Tier, pause time.Duration) (written int) {
	content := make([]byte, 20<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for refusals := 0; refusals < 8; c.Sleep(pause) {
		_, err := c.Files.Change(context.Background(), &files.Request{
			Verb: catalog.Verb_VERB_PUT, Name: fmt.Sprint("default/", written), Body: bytes.NewReader(content), Length: int64(len(content)),
			Tier: tier, Verify: func() (*entry.Attributes, error) { return &entry.Attributes{}, nil },
		})
		if errors.Is(err, chunks.ErrNoSpace) {
			refusals++
			c.Sleep(15 * time.Second)
			continue
		}
		c.Must(err)
		written, refusals = written+1, 0
	}
	return written
}

func wantRoomFromDeletingAThird(t *testing.T, c *rig.Cluster, written int) {
	ctx := context.Background()
	before := c.Inspector.Status(ctx).StoredBytes
	for i := 0; i < written; i += 3 {
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: fmt.Sprint("default/", i)})
		c.Must(err)
	}
	c.Sleep(20 * time.Minute)
	after := c.Inspector.Status(ctx).StoredBytes
	if err := c.Append("default/new", make([]byte, 20<<10)); err != nil || after > before*9/10 {
		t.Errorf("20 minutes after a third of the files were deleted, the stores hold %d KiB, and held %d; an append gets: %v", after>>10, before>>10, err)
	}
}

// Files that are written in quick succession share a slab, whose live part then exceeds the emergency space.
func TestAFullClusterOfSmallDisksEmptiesALongSlab(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"control, short slabs": time.Second, "long slabs": 0} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
				for _, store := range []string{"store-1", "store-2", "store-3"} {
					c.Disks[store].CapacityBytes = 8 << 20
				}
				wantRoomFromDeletingAThird(t, c, putUntilFull(c, entry.Tier_TIER_HOT, pause))
			})
		})
	}
}

// Another program takes the last byte of one of six stores, all of which a stripe needs.
func TestAFullClusterMakesRoomWithoutOneStoresEmergencySpace(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills a cluster and watches it for 20 minutes, which is slow under the race detector")
	}
	t.Parallel()
	for name, taken := range map[string]bool{"control": false, "the space is taken": true} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 2, Stores: 6}, func(c *rig.Cluster) {
				for i := range 6 {
					c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = 4 << 20
				}
				written := putUntilFull(c, entry.Tier_TIER_COLD, time.Second)
				if disk := c.Disks["store-1"]; taken {
					disk.CapacityBytes = disk.UsedBytes()
				}
				wantRoomFromDeletingAThird(t, c, written)
			})
		})
	}
}
