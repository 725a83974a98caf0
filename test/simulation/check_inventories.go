package simulation

import (
	"context"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

// inventoriesAgree holds what surveys and sweeps rest on: each shard finds by store exactly the
// slabs that its records put there, and once all has settled no bin is in doubt.
func (c *cluster) inventoriesAgree() error {
	return c.tell(func(ctx context.Context, g *node.Gateway) error {
		return g.Meta.EachShard(func(shard uint32) error {
			recorded := map[string][]uint64{}
			if err := g.Inspector.EachPage(ctx, shard, func(slabs []*catalog.Slab) error {
				for _, slab := range slabs {
					for _, held := range slab.Copies {
						recorded[held.Store] = append(recorded[held.Store], slab.Id)
					}
				}
				return nil
			}); err != nil {
				return err
			}
			stores := g.Meta.Roster().WithRole(config.Store)
			comparisons, err := g.Inspector.Compare(ctx, shard, stores)
			for i := 0; err == nil && i < len(stores); i++ {
				if err = checkPlaces(ctx, g, shard, stores[i].Name, recorded[stores[i].Name]); err == nil && !comparisons[i].DifferingBins.Empty() {
					err = fmt.Errorf("the tallies of shard %d and %s differ", shard, stores[i].Name)
				}
			}
			return err
		})
	})
}

func checkPlaces(ctx context.Context, g *node.Gateway, shard uint32, store string, recorded []uint64) error {
	var found []uint64
	err := g.Inspector.EachPageOn(ctx, shard, store, entry.AllBins(), func(slabs []*catalog.Slab) error {
		for _, slab := range slabs {
			found = append(found, slab.Id)
		}
		return nil
	})
	if slices.Sort(found); err == nil && !slices.Equal(found, recorded) {
		return fmt.Errorf("shard %d finds %v on %s, and its records put %v there", shard, found, store, recorded)
	}
	return err
}
