package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// servers has so many disks each, and stand in twelve racks and three zones.
func servers(count, disks int) *roster.Roster {
	var cluster config.Cluster
	for i := range count * disks {
		server := i / disks
		cluster.Founders = append(cluster.Founders, config.Founder{
			Name: fmt.Sprint("store-", i), Role: config.Store, Zone: fmt.Sprint(server % 3), Rack: fmt.Sprint(server % 12), Address: fmt.Sprint("server-", server, ":", i),
		})
	}
	return roster.Founding(cluster)
}

// rebuild is the model: it places slabs, replaces what some disks had, and returns the busiest
// disk's reads and writes as a share of the copies that were made.
func rebuild(p *placement.Picker, code entry.Code, slabs int, lost func(store string) bool) float64 {
	work, copies := map[string]int{}, 0
	for range slabs {
		stores := p.Pick(code, code.Width())
		at := slices.IndexFunc(stores, lost)
		if at < 0 {
			continue
		}
		kept := slices.Delete(stores, at, at+1)
		for _, source := range kept[:code.Needed()+1] { // One more than it takes confirms the others.
			work[source]++
		}
		work[p.PickWilling(code, kept, func(store string) bool { return !lost(store) })]++
		copies++
	}
	return float64(slices.Max(slices.Collect(maps.Values(work)))) / float64(copies)
}

func TestMoreDisksShareTheRebuildOfOne(t *testing.T) {
	for _, code := range []entry.Code{entry.Code_CODE_COPIES, entry.WidestCode} {
		var shares []float64
		for _, count := range []int{6, 72} {
			withPicker(t, servers(count, 10), func(p *placement.Picker) {
				shares = append(shares, rebuild(p, code, 800*count, func(store string) bool { return store == "store-0" }))
			})
		}
		if shares[1] > shares[0]/2 {
			t.Errorf("%s: the busiest of 60 and of 720 disks do %.2f of a rebuild", code.Label(), shares)
		}
	}
}
