package repair_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Six stores stand in three racks. Each has room for three more copies, and the drain needs ten of those fifteen places.
func TestADrainGoesOnOnceItsFirstChoiceHasFilledUp(t *testing.T) {
	knownbug.Open(t, "repair-retries-same-store-for-ever")
	rig.Play(t, rig.Shape{Stores: 6, Racks: 3}, func(c *rig.Cluster) {
		ctx, content := context.Background(), noise(6<<20)
		c.Must(c.Repacker.Pause(ctx))
		for i := range 16 {
			c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, content))
		}
		c.Sleep(5 * time.Minute)
		for i := range 6 {
			// A store keeps an eighth of its disk for emergencies.
			disk := c.Disks[fmt.Sprint("store-", i+1)]
			disk.CapacityBytes = (disk.UsedBytes() + 19<<20) * 8 / 7
		}
		before := countOn(c, "store-1")
		c.Must(c.Operator().Drain(ctx, "store-1"))
		c.Sleep(45 * time.Minute)
		if left := countOn(c, "store-1"); left > 0 {
			rooms := ""
			for _, node := range c.Inspector.Status(ctx).Nodes {
				if node.Role == "store" && node.Name != "store-1" {
					rooms += fmt.Sprintf(" %s %d KiB%s,", node.Name, node.FreeBytes>>10, node.Disk)
				}
			}
			t.Errorf("after 45 minutes, %d of store-1's %d copies of 6 MiB have not moved; room:%s", left, before, rooms)
		}
	})
}
