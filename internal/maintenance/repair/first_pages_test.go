package repair_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestTheFirstPagesOfSeveralStoresShareARound(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 9, Shards: 1}, func(c *rig.Cluster) {
		want, got := map[string][]uint64{}, map[string][]uint64{}
		var wanted []inventory.StoreBins
		for group, count := range []int{2, catalog.MaxPage + 5, 7} {
			stores := []string{fmt.Sprint("store-", 3*group+1), fmt.Sprint("store-", 3*group+2), fmt.Sprint("store-", 3*group+3)}
			planted := c.PlantSlabs(count, stores...)
			for _, store := range stores {
				wanted = append(wanted, inventory.StoreBins{Store: store, Bins: entry.AllBins()})
				for _, slab := range planted {
					want[store] = append(want[store], slab.Id)
				}
			}
		}
		rounds := 0
		c.Overhear = func(from string, request, _ rpc.Message) {
			if ask, _ := request.(*meta.AskRequest); from == "gateway-1" && len(ask.GetQueries()) > 0 && ask.Queries[0].GetSlabsOn() != nil && ask.Queries[0].GetSlabsOn().After == 0 {
				rounds++
			}
		}
		c.Must(c.Inspector.EachPageIn(context.Background(), 1, wanted, func(on inventory.StoreBins, slabs []*catalog.Slab) error {
			for _, slab := range slabs {
				got[on.Store] = append(got[on.Store], slab.Id)
			}
			return nil
		}))
		same := func(a, b []uint64) bool {
			return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
		}
		c.Check(maps.EqualFunc(got, want, same), "the stores' slabs are not the planted ones")
		c.Check(rounds == 2, "nine first pages took %d rounds", rounds)
	})
}
