package repack_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func (a *archive) awaitRest() {
	a.Until("merging to come to rest", 40*time.Minute, func() bool {
		swaps := swapsSoFar(a.Cluster)
		a.Sleep(6 * time.Minute)
		return swapsSoFar(a.Cluster) == swaps
	})
}

// The link carries only a few files in the time for which a slab is written, so the merge's own output is short too.
func TestMergingOnASlowLinkComesToRest(t *testing.T) {
	t.Parallel()
	rig.Play(t, hardDisks, func(c *rig.Cluster) {
		a := newArchive(c)
		c.SlowLink("repacker-1", 1<<20)
		for i := range 16 {
			a.put(fmt.Sprint("default/", i), randomBytes(i, 2<<20), files.Request{})
		}
		a.awaitRest()
		c.Check(swapsSoFar(c) >= 16 && a.slabs() > 1, "%d swaps have left %d slabs", swapsSoFar(c), a.slabs())
		a.verify()
	})
}

// One hard disk fills up in the middle of a merge, and each stripe needs it.
func TestAMergeOnNearlyFullDisksMakesNoCopiesOfStripes(t *testing.T) {
	t.Parallel()
	rig.Play(t, hardDisks, func(c *rig.Cluster) {
		a, disk := newArchive(c), c.Disks["store-9"]
		const size = 4 << 30
		for i := range 10 {
			a.put(fmt.Sprint("default/", i), randomBytes(i, 1<<20), files.Request{Tier: entry.Tier_TIER_COLD, Attributes: &entry.Attributes{}})
			c.Sleep(33 * time.Second)
		}
		c.Sleep(10 * time.Second)
		c.Check(a.slabs() >= 9, "the files lie in %d slabs", a.slabs())
		disk.CapacityBytes, disk.OthersBytes = size, size*7/8-disk.UsedBytes()-1<<20
		a.awaitRest()
		for name := range 10 {
			extents := c.Extents(fmt.Sprint("default/", name))
			c.Check(extents[0].Chunk.Code.Striped(), "a file has become %v", extents)
		}
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/0", 0, a.contents["default/0"]))
		c.Sleep(2 * time.Minute)
		a.verify()
	})
}
