package repair_test

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/repair"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// overhearScans returns the set of slabs that stores are asked about from now on.
func overhearScans(c *rig.Cluster) map[uint64]bool {
	asked := map[uint64]bool{}
	c.Overhear = func(_ string, _, response rpc.Message) {
		list, _ := response.(*store.CopyInfoList)
		for _, info := range list.GetCopies() {
			asked[info.Id.Slab] = true
		}
	}
	return asked
}

func countOn(c *rig.Cluster, name string) (count int) {
	c.Must(c.Inspector.EachPageOn(context.Background(), 1, name, entry.AllBins(), func(slabs []*catalog.Slab) error {
		count += len(slabs)
		return nil
	}))
	return count
}

func TestADeadStoreCostsOnlyItsOwnSlabs(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 5}, func(c *rig.Cluster) {
		others := c.PlantSlabs(500, "store-1", "store-2", "store-3")
		own := c.PlantSlabs(1500, "store-1", "store-2", "store-4") // More than a page.
		asked := overhearScans(c)
		c.Processes["store-4"].Kill()
		c.Until("the repair", repair.Grace+2*time.Minute, func() bool { return countOn(c, "store-4") == 0 })
		c.Check(countOn(c, "store-3")+countOn(c, "store-5") == len(others)+len(own), "copies are missing")
		c.Check(!slices.ContainsFunc(others, func(s *catalog.Slab) bool { return asked[s.Id] }), "a slab on other stores was examined")
	})
}

func TestAStoreThatReturnsCostsOnlyTheBinsInWhichItLacksSomething(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		lost := c.PlantSlabs(1000, "store-1", "store-2", "store-3")[0]
		asked := overhearScans(c)
		restart := func(meanwhile func()) {
			c.Processes["store-1"].Kill()
			meanwhile()
			c.Start("store-1")
			c.Sleep(3 * time.Second)
			c.Until("health", 5*time.Second, c.Healthy)
		}
		restart(func() {})
		c.Check(len(asked) == 0, "%d slabs were examined for a store that lacks nothing", len(asked))

		restart(func() {
			c.Must(c.Disks["store-1"].Mount(c.Processes["meta-1"]).Remove(slab.ID{Slab: lost.Id}.FileName()))
		})
		c.Check(len(c.Copies("store-1")) == 1000, "the copy was not replaced")
		for id := range asked {
			c.Check(entry.BinOf(id) == entry.BinOf(lost.Id), "slab %d of another bin was examined", id)
		}
	})
}

// The scrub takes two minutes to come to the last slab.
func TestACopyThatIsRemovedUnderARunningStoreIsReplaced(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		slabs := c.PlantSlabs(2500, "store-1", "store-2", "store-3")
		last := slices.MaxFunc(slabs, func(a, b *catalog.Slab) int { return cmp.Compare(a.Id, b.Id) })
		c.Must(c.Disks["store-1"].Mount(c.Processes["meta-1"]).Remove(slab.ID{Slab: last.Id}.FileName()))
		c.Until("a new copy", time.Minute, func() bool { return len(c.Copies("store-1")) == len(slabs) })
	})
}
