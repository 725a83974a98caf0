package repair_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// A copy rots on a store that is not yet full, but has less room than the copy needs. A fourth store has room.
func TestARepairThatDoesNotFitItsOldStoreGoesToAnother(t *testing.T) {
	knownbug.Open(t, "repair-retries-same-store-for-ever")
	for name, roomBytes := range map[string]int64{"1 MiB of room": 1 << 20, "control: 9 MiB of room": 9 << 20} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
				ctx, content := context.Background(), noise(6<<20)
				c.Must(c.Repacker.Pause(ctx))
				for i := range 24 {
					c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, content))
				}
				c.Sleep(5 * time.Minute)
				record := records(c)[0]
				tight := record.Copies[0].Store
				for i := range 4 {
					// A store keeps an eighth of its disk for emergencies.
					name, room := fmt.Sprint("store-", i+1), int64(14<<20)
					if name == tight {
						room = roomBytes
					}
					c.Disks[name].CapacityBytes = (c.Disks[name].UsedBytes() + room) * 8 / 7
				}
				c.Sleep(time.Minute)
				c.Check(c.Healthy() && records(c)[0].EqualVT(record), "the cluster is not at rest")

				c.Check(c.Disks[tight].Rot(fileOf(record, 0)), "nothing was there to rot")
				c.Sleep(20 * time.Minute)
				if slices.Contains(c.Disks[tight].Names(), fileOf(record, 0)) {
					t.Errorf("after 20 minutes the rotten copy on %s is not replaced, and %d copies were reserved in vain: %+v",
						tight, records(c)[0].NextCopy-record.NextCopy, c.Inspector.Status(ctx).Problems)
				}
			})
		})
	}
}
