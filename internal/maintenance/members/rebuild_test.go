package members_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

var nineInThreeZones = rig.Shape{Stores: 9, Metas: 3, Replicas: 3}

// appendStripes gives each piece of a cold file a slab of its own.
func appendStripes(c *rig.Cluster, name string, pieces int) {
	ctx, piece := context.Background(), make([]byte, chunks.MaxLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(piece[:20<<10]) // It cannot fail.
	c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, nil))
	_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD})
	c.Must(err)
	for range pieces {
		c.Must(c.Append(name, piece))
		c.Must(c.Repacker.File(ctx, c.Stat(name)))
	}
}

func loseZone(c *rig.Cluster, zone string) {
	cutZone(c, zone)
	c.Until("the zone to be given up", time.Minute, func() bool { return c.Operator().GiveUpZone(context.Background(), zone) == nil })
}

func hasSpares(c *rig.Cluster, name string) bool {
	return !slices.ContainsFunc(c.Extents(name), func(x *entry.Extent) bool { return x.Chunk.Code == entry.Code_CODE_6_3 })
}

func TestALostZonesStripesAreRebuiltWhereverTheyFit(t *testing.T) {
	t.Parallel()
	rig.Play(t, nineInThreeZones, func(c *rig.Cluster) {
		setZones(c, "abc", "aaabbbccc")
		check := fillCold(c, 2)
		waitsFor := func(cause string) {
			c.Until("the status to name "+cause, 2*time.Minute, func() bool {
				return slices.ContainsFunc(c.Inspector.Status(context.Background()).Problems, func(p inspect.Problem) bool { return strings.Contains(p.Doing, "wait for "+cause) })
			})
			c.Check(!hasSpares(c, "default/0"), "it has not waited for %s", cause)
		}
		for i := range 6 { // Each has room for a write, and none for a quarter of a file.
			disk := c.Disks[fmt.Sprint("store-", i+1)]
			disk.CapacityBytes = (disk.UsedBytes() + 300<<10) * 8 / 7
		}
		loseZone(c, "c")
		waitsFor("room")
		c.Must(c.Repacker.Pause(context.Background()))
		for i := range 6 {
			disk := c.Disks[fmt.Sprint("store-", i+1)]
			disk.CapacityBytes, disk.OthersBytes = 1000<<20, 850<<20
		}
		waitsFor(`"quarry repack resume"`)
		c.Must(c.Repacker.Resume(context.Background()))
		c.Until("the rebuild", 2*time.Minute, func() bool { return hasSpares(c, "default/0") && hasSpares(c, "default/1") })
		c.CutPower("store-1")
		check()
	})
}

// The stores that could take the lost fragments are full, but a narrower code fits on the others.
func TestAStripeWithoutASpareDoesNotWaitForFullStores(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 12, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		check := fillCold(c, 1)
		used := c.Stores("default/0")
		for _, n := range c.Meta.Roster().WithRole("store") {
			c.Disks[n.Name].Full = !slices.Contains(used, n.Name)
		}
		for _, store := range used[:3] {
			c.CutPower(store)
			c.Sleep(15 * time.Second) // The panels move on.
		}
		c.Until("the rebuild", 8*time.Minute, func() bool { return hasSpares(c, "default/0") })
		check()
	})
}

func TestADownloadHoldsUpNoOtherRebuild(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it repacks over a gigabyte")
	}
	rig.Play(t, nineInThreeZones, func(c *rig.Cluster) {
		setZones(c, "abc", "aaabbbccc")
		c.Must(c.Repacker.Pause(context.Background())) // Or the stripes would be merged.
		for name, pieces := range []int{70, 8} {
			appendStripes(c, fmt.Sprint("default/", name), pieces)
		}
		reader, err := c.Files.Open(context.Background(), "default/0", files.Whole)
		c.Must(err)
		defer reader.Close()
		c.Check(len(entry.Slabs(c.Extents("default/0"))) > 64, "the download pins %d slabs", len(entry.Slabs(c.Extents("default/0"))))
		loseZone(c, "c")
		c.Must(c.Repacker.Resume(context.Background()))
		c.Until("the rebuild", 2*time.Minute, func() bool { return hasSpares(c, "default/0") && hasSpares(c, "default/1") })
	})
}
