package meta

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

func TestMostOfTheStoresThatVouchAnswerWithoutAnyOneZone(t *testing.T) {
	for _, racksInAZone := range []int{2, 3, 8} {
		cluster := config.Cluster{Shards: 1, Replicas: 1, Founders: []config.Founder{{ID: 1, Name: "meta-1", Role: config.Meta, Address: "meta-1"}}}
		for i := range 3 * racksInAZone {
			name := fmt.Sprintf("store-%02d", i)
			cluster.Founders = append(cluster.Founders, config.Founder{
				ID: uint64(i + 2), Name: name, Role: config.Store, Rack: name, Zone: fmt.Sprint("zone-", i/racksInAZone), Address: name,
			})
		}
		for id := range uint64(30) {
			asked, inZone := (&vetting{id: id}).storesToAsk(roster.Founding(cluster)), map[string]int{}
			for _, store := range asked {
				if inZone[store.Zone]++; 2*inZone[store.Zone] > len(asked) {
					t.Fatalf("node %d asks %v", id, asked)
				}
			}
		}
	}
}
