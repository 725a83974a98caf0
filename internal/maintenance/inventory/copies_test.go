package inventory_test

import (
	"context"
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestSilentStoresHideNoOthersCopies(t *testing.T) {
	const stores, sound = 50, "store-9" // That name sorts last.
	rig.Play(t, rig.Shape{Stores: stores}, func(c *rig.Cluster) {
		slabs := make([]*catalog.Slab, stores)
		for i := range slabs {
			name := fmt.Sprint("store-", i+1)
			slabs[i] = &catalog.Slab{Id: uint64(i + 1), Copies: []*catalog.Copy{{Store: name}}}
			if name != sound {
				c.Processes[name].Pause()
			}
		}
		for i, infos := range c.Inspector.Copies(context.Background(), slabs) {
			name := slabs[i].Copies[0].Store
			c.Check((infos[0] != nil) == (name == sound), "of the copy on %s the inventory says %v", name, infos[0])
		}
	})
}
