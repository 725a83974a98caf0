package repair_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// A snapshot of a store's volume is taken during the fsync of a slab's last append, which has two frames.
// It has one sector too few: in the second frame (the control), or in the first. The store is later rolled back to it.
func TestASnapshotFromTheMiddleOfAnAppendDoesNotPassForWhole(t *testing.T) {
	knownbug.Open(t, "torn-snapshot-passes-for-whole")
	for _, frame := range []int64{1, 0} {
		t.Run(fmt.Sprint("frame ", frame, " is incomplete"), func(t *testing.T) {
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
				ctx := context.Background()
				c.Must(c.Repacker.Pause(ctx))
				// With these slabs a round of the scrub takes five minutes, where a full disk takes a month.
				c.PlantSlabs(6000, "store-1", "store-2", "store-3")
				c.Must(c.Append("default/file", noise(100<<10)))
				id := slabOf(c, "default/file")
				snapshot := c.Copy("store-1")
				c.Sleep(time.Minute)
				c.Until("a new round of the scrub", 10*time.Minute, func() bool {
					answer, err := c.Meta.Ask(ctx, 1, catalog.SummaryQuery())
					return err == nil && answer.Summary.ScrubbedTo == 0
				})
				find := func() *catalog.Slab {
					all := records(c)
					return all[slices.IndexFunc(all, func(s *catalog.Slab) bool { return s.Id == id })]
				}
				position := func(record *catalog.Slab) int { return slices.Index(record.Stores(), "store-1") }

				c.CutPower("store-1")
				c.Restore("store-1", snapshot)
				file, err := c.Disks["store-1"].Mount(c.Processes["gateway-1"]).Open(fileOf(find(), position(find())))
				c.Must(err)
				_, err = file.WriteAt(make([]byte, 4096), frame*(64<<10)+8192)
				c.Must(err)
				c.Must(file.Sync())
				c.Start("store-1")
				c.Sleep(3 * time.Minute)
				record := find()
				held := record.Copies[position(record)]
				if err := c.Inspector.Stores.Verify(ctx, held.Store, inventory.Shape(record, held)); err != nil {
					t.Errorf("three minutes after the rollback: %v; healthy: %v", err, c.Healthy())
				}
			})
		})
	}
}
