package members_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/repair"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// fillCold is fill with a striped slab for each file.
func fillCold(c *rig.Cluster, count int) (check func()) {
	check = fill(c, count)
	for i := range count {
		_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: fmt.Sprint("default/", i), Tier: entry.Tier_TIER_COLD})
		c.Must(err)
		c.Sleep(20 * time.Second)
	}
	c.Sleep(time.Minute)
	c.Check(stripedBytes(c) == int64(count)<<21, "the files are not striped")
	return check
}

func stripedBytes(c *rig.Cluster) int64 {
	return c.Inspector.Status(context.Background()).Cold.StripedBytes
}

func TestAnEmptyStoreGetsItsShareOfTheStripes(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 10}, func(c *rig.Cluster) {
		drain(c, "store-1")
		check := fillCold(c, 48)
		c.Must(c.Operator().Undrain(context.Background(), "store-1"))
		c.Until("the store to fill", 10*time.Minute, func() bool {
			status := c.Inspector.Status(context.Background())
			return status.Healthy && member(c, "store-1").StoredBytes > status.StoredBytes/10*3/4
		})
		for _, name := range []string{"store-2", "store-3", "store-4"} {
			c.CutPower(name)
		}
		check()
	})
}

// The sixth store is lost while the seventh is being removed.
func TestStripesThatNoStoreCanCompleteAreRewrittenNarrower(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 7}, func(c *rig.Cluster) {
		check := fillCold(c, 4)
		drain(c, "store-7")
		c.CutPower("store-6")
		c.CutPower("store-7")
		c.Must(c.Operator().Remove(context.Background(), "store-7"))
		c.Sleep(repair.StripeGrace - 10*time.Second)
		c.Check(stripedBytes(c) == 8<<20, "stripes were rewritten for a store that may only be restarting")
		c.Until("three copies", 2*time.Minute, func() bool {
			status := c.Inspector.Status(context.Background())
			return status.Cold.StripedBytes == 0 && len(status.Problems) == 1
		})
		c.CutPower("store-5")
		c.CutPower("store-4")
		check()
	})
}

func TestShortStripesAreNotRewrittenUntilTheStoresAreFull(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		check, disk := fillCold(c, 4), c.Disks["store-1"]
		disk.CapacityBytes = disk.UsedBytes() * 10 / 9
		c.CutPower("store-6")
		c.Sleep(2 * repair.StripeGrace)
		c.Check(stripedBytes(c) == 8<<20, "stripes were rewritten into twice the room")
		disk.CapacityBytes *= 100
		c.Until("three copies", 2*time.Minute, func() bool { return stripedBytes(c) == 0 })
		check()
	})
}
