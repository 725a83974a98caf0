package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// A minority of the stores misses all that follows the snapshots. Every store is up for the read.
func TestMetaNodesThatResumeFromMemoryAskAStoreThatWasTold(t *testing.T) {
	t.Parallel()
	for _, count := range []int{7, 9} {
		for first := 0; first < count; first += 2 {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: count}, func(c *rig.Cluster) {
				stores := storeNames(count)
				away := slices.Concat(stores, stores)[first:][:count/2]
				c.Sleep(5 * time.Second)
				var reverts []func()
				for _, name := range allMetas {
					reverts = append(reverts, c.SnapshotMachine(name))
					forEachNode(away, func(store string) { c.Cut(name, store) })
				}
				c.Sleep(time.Second)
				c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
				for _, revert := range reverts {
					revert()
				}
				c.Heal()
				wantNotDenied(c, "default/saved")
			})
		}
	}
}

// Any five of nine overlap, whichever meta node has led and whichever leads now.
func TestAllMetaNodesOfALargeClusterTellTheSameNineStores(t *testing.T) {
	t.Parallel()
	const count = 21
	rig.Play(t, rig.Shape{Metas: 3, Shards: 3, Stores: count}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		for i := range 30 {
			c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, nil))
		}
		told := slices.DeleteFunc(storeNames(count), func(name string) bool { return !slices.Contains(c.Disks[name].Names(), store.WitnessFile+".0") })
		c.Check(len(told) >= 5 && len(told) <= 9, "clients have waited for %v", told)
	})
}

// Five stores are no majority of eleven, and the other six are.
func TestOldMachinesOfALargeClusterDoNotStartWithoutTheStoresThatWereTold(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 11}, func(c *rig.Cluster) {
		backup, told, others := quietBackup(c), storeNames(11)[:5], storeNames(11)[5:]
		for _, name := range allMetas { // The others hear of it only later in any case, but which they are depends on the leader.
			forEachNode(others, func(store string) { c.Cut(name, store) })
		}
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
		forEachNode(told, c.CutPower)
		restartMachines(c, allMetas, backup)
		c.Heal()
		c.Until("the status to say so", 20*time.Second, says(c, "no majority of the stores answers"))
		wantNotDenied(c, "default/saved")
		c.Start(told[0])
		c.Until("the status to say so", 20*time.Second, says(c, "an old copy"))
	})
}
