package reclaim_test

import (
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// A store missed the order to delete a copy that was replaced on the store itself. Another store is down for good.
func TestAReplacedCopyGoesBesideItsSuccessorThoughItsSlabLacksAnother(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 3}, func(c *rig.Cluster) {
		record := c.PlantSlabs(1, "store-1", "store-2", "store-3")[0]
		c.Sleep(time.Minute)
		old, content := c.Copies("store-1")[0], make([]byte, record.Length)
		file, err := c.Disks["store-1"].Mount(c.Processes["gateway-1"]).Open(old)
		c.Must(err)
		_, err = file.ReadAt(content, 0)
		c.Must(err)

		c.CutPower("store-1")
		c.Wipe("store-1")
		c.Start("store-1")
		c.Until("the repair", 5*time.Minute, func() bool { return len(c.Copies("store-1")) == 1 && c.Healthy() })
		successor := c.Copies("store-1")

		c.CutPower("store-1")
		c.CutPower("store-2")
		file, err = c.Disks["store-1"].Mount(c.Processes["gateway-1"]).Create(old)
		c.Must(err)
		_, err = file.WriteAt(content, 0)
		c.Must(err)
		c.Start("store-1")
		c.Check(len(c.Copies("store-1")) == 2, "the store has %v", c.Copies("store-1"))
		c.Until("the old copy to go", 3*time.Minute, func() bool { return slices.Equal(c.Copies("store-1"), successor) })
	})
}
