package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// The test plays a leader that made a copy, and died before it could swap it in.
func TestACopyThatWasNeverPutInPlaceIsReclaimed(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Append("default/file", []byte("bytes")))
		c.Sleep(2 * time.Minute)
		all, err := c.Meta.Ask(ctx, 1, &catalog.Query{Kind: &catalog.Query_AllSlabs{AllSlabs: &catalog.Page{}}})
		c.Must(err)

		reserve := &catalog.ReserveCopy{Slab: all.Slabs[0].Id, Store: "store-1"}
		reserved, err := c.Meta.Do(ctx, 1, &catalog.Command{Kind: &catalog.Command_ReserveCopy{ReserveCopy: reserve}})
		c.Must(err)
		slab := reserved.Slab
		before, shape := c.Copies("store-1"), inventory.Shape(slab, slab.Pending)
		c.Must(c.Inspector.Stores.Grant(ctx, slab.Copies[0].Store, inventory.CopyID(slab, slab.Copies[0]), "store-1"))
		stores := c.Inspector.Stores
		stores.Timeline = func(uint32) uint64 { return c.Timeline(slab.Id) }
		c.Must(stores.Fetch(ctx, "store-1", &store.FetchRequest{
			Id: shape.Id, Shape: shape.Shape, Sources: []*store.Source{{Address: slab.Copies[0].Store, Copy: slab.Copies[0].Id}},
		}))
		c.Check(len(c.Copies("store-1")) == len(before)+1, "no copy was made")

		c.Until("the copy to go", 10*time.Minute, func() bool { return slices.Equal(c.Copies("store-1"), before) })
	})
}
