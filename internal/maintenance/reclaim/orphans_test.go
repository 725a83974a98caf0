package reclaim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// The scrub asks about all copies, and is kept out of this.
func TestAStoreFindsAnOrphanWithoutAskingAboutItsOtherCopies(t *testing.T) {
	rig.Play(t, rig.Shape{HungScrubs: true}, func(c *rig.Cluster) {
		slabs, orphan := missADeletion(c)
		c.Overhear = func(from string, request, _ rpc.Message) {
			ask, _ := request.(*meta.AskRequest)
			for _, query := range ask.GetQueries() {
				for _, id := range query.GetSlabs().GetIds() {
					c.Check(entry.BinOf(id) == entry.BinOf(orphan), "%s asked about slab %d of another bin", from, id)
				}
			}
		}
		c.Start("store-1")
		c.Until("the orphan to go", time.Minute, func() bool { return len(c.Copies("store-1")) < len(slabs) })
		c.Sleep(time.Minute)
		c.Check(len(c.Copies("store-1")) == len(slabs)-1, "more than the orphan went")
	})
}

// missADeletion leaves store-1 down, with one copy too many.
func missADeletion(c *rig.Cluster) (slabs []*catalog.Slab, orphan uint64) {
	slabs = c.PlantSlabs(1000, "store-1", "store-2", "store-3")
	orphan = slabs[len(slabs)/2].Id
	c.Processes["store-1"].Kill()
	released := &catalog.Released{Slab: orphan, Shard: 1}
	_, err := c.Meta.Do(context.Background(), 1, &catalog.Command{Kind: &catalog.Command_Released{Released: released}})
	c.Must(err)
	c.Sleep(20 * time.Second)
	c.Check(len(c.Copies("store-1")) == len(slabs) && len(c.Copies("store-2")) == len(slabs)-1, "no deletion was missed")
	return slabs, orphan
}

func TestAStoresScrubAsksAboutItsCopiesOnlyOnceInAPass(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		slabs, orphan := missADeletion(c)

		// Each pass of a store's scrub asks about all its copies, but takes over a minute. A sweep comes every 20 s, and first.
		scrubbedAt := map[string]time.Duration{}
		c.Overhear = func(from string, request, _ rpc.Message) {
			ask, _ := request.(*meta.AskRequest)
			for _, query := range ask.GetQueries() {
				if ids := query.GetSlabs().GetIds(); slices.ContainsFunc(ids, func(id uint64) bool { return entry.BinOf(id) != entry.BinOf(orphan) }) {
					last, now := scrubbedAt[from], c.Runtime.Elapsed()
					c.Check(len(ids) >= len(slabs)-1 && (last == 0 || now-last > time.Minute), "%s asked about slabs of other bins", from)
					scrubbedAt[from] = now
				}
			}
		}
		c.Start("store-1")
		c.Until("the orphan to go", time.Minute, func() bool { return len(c.Copies("store-1")) < len(slabs) })
		c.Check(scrubbedAt["store-1"] == 0, "store-1 asked about slabs of other bins to find it")
		c.Sleep(time.Minute)
		c.Check(len(c.Copies("store-1")) == len(slabs)-1, "more than the orphan went")
	})
}

func TestAfterAPowerCutStoresLeaveTheShardsAloneUntilTheRootIsBack(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		stores, metas := []string{"store-1", "store-2", "store-3"}, []string{"meta-1", "meta-2", "meta-3"}
		c.PlantSlabs(10, stores...)
		for _, name := range slices.Concat(stores, metas) {
			c.CutPower(name)
		}
		asked := map[string]int{}
		c.Overhear = func(from string, request, _ rpc.Message) {
			if _, ok := request.(*meta.AskRequest); ok && slices.Contains(stores, from) {
				asked[from]++
			}
		}
		for _, name := range slices.Concat(stores, metas[:1]) {
			c.Start(name)
		}
		c.Sleep(time.Minute)
		c.Check(len(asked) == 0, "stores called a shard that could not answer: %v", asked)
		c.Start(metas[1])
		c.Start(metas[2])
		c.Until("every store to sweep", 10*time.Second, func() bool { return len(asked) == len(stores) })
	})
}
