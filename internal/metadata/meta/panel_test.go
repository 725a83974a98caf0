package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// A minority of the stores misses all that follows the snapshots. Every store is up for the read.
func TestMetaNodesThatResumeFromMemoryAskAStoreThatWasTold(t *testing.T) {
	t.Parallel()
	for _, count := range []int{7, 9} {
		for first := 0; first < count; first += 2 {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: count}, func(c *rig.Cluster) {
				c.GatewayForgets = true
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
		told := map[string]bool{}
		for _, name := range storeNames(count) {
			c.Intercept(name, "store.Witness", func(request []byte) {
				if updates := (&timeline.Updates{}); updates.UnmarshalVT(request) == nil && updates.Urgent {
					told[name] = true
				}
			})
		}
		for i := range 30 {
			c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, nil))
		}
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
		c.Until("the status to say so", 20*time.Second, says(c, tooFewStores))
		wantNotDenied(c, "default/saved")
		c.Start(told[0])
		c.Until("the status to say so", 20*time.Second, says(c, "an old copy"))
	})
}

// loseShardAndStores has only some stores hear of a write. Then those stop, as the machine of its shard does, while
// the root group runs on. It returns the file's name, and a function that starts that machine from a backup.
func loseShardAndStores(c *rig.Cluster, stores int, told []string) (name string, startOld func()) {
	c.Sleep(20 * time.Second)
	known, shard := c.Meta.Roster(), uint32(1)
	for known.Groups[shard].Replicas[0] == known.Groups[roster.RootGroup].Replicas[0] {
		shard++
	}
	machine := []string{known.NodeByID(known.Groups[shard].Replicas[0]).Name}
	name, backup := c.NameIn(shard), backUpMachines(c, machine)
	for _, store := range storeNames(stores) {
		if !slices.Contains(told, store) {
			c.Cut(machine[0], store)
		}
	}
	c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, nil))
	c.CutPower(machine[0])
	c.Heal()
	return name, func() {
		restartMachines(c, machine, backup)
		c.Sleep(20 * time.Second)
	}
}

func TestStoresThatWereToldKeepTheirPlacesWhileTheRootGroupRuns(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{10 * time.Second, 6 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 11}, func(c *rig.Cluster) {
				told := storeNames(11)[:5]
				name, startOld := loseShardAndStores(c, 11, told)
				forEachNode(told, c.CutPower)
				c.Sleep(outage)
				startOld()
				wantNotDenied(c, name)
				c.Check(says(c, tooFewStores)(), "the status says %q", status(c).Problems)
				c.Start(told[0])
				c.Until("the status to say so", 20*time.Second, says(c, "an old copy"))
			})
		})
	}
}

// Each time, half of the stores that count are left.
func TestStoresThatDieInTurnAreNotReplacedWhileAShardIsDown(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 7}, func(c *rig.Cluster) {
		told := storeNames(7)[:4]
		name, startOld := loseShardAndStores(c, 7, told)
		for _, dying := range [][]string{told[:3], told[3:]} {
			forEachNode(dying, c.CutPower)
			c.Sleep(6 * time.Minute)
		}
		startOld()
		wantNotDenied(c, name)
	})
}

func TestALargeClusterRestartsWithoutFiveOfTheNineThatDiedInTurn(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 11}, func(c *rig.Cluster) {
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, nil))
		loseInTurn(c, c.Witnesses()[:5])
		restart(c, allMetas, backUp(c, allMetas))
		c.Until("a read", time.Minute, func() bool { _, err := c.Files.Stat(context.Background(), "default/file"); return err == nil })
	})
}

// The plan moves on while the shard is down.
func TestAStoreThatLosesItsPlaceCountsUntilAllShardsHaveRun(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 11}, func(c *rig.Cluster) {
		told := storeNames(11)[2:7]
		name, startOld := loseShardAndStores(c, 11, told)
		c.AddStore("store-12", "first")
		c.Must(c.Operator().Drain(context.Background(), told[0]))
		c.Sleep(4 * time.Minute)
		forEachNode(told, c.CutPower)
		startOld()
		wantNotDenied(c, name)
		c.Check(says(c, tooFewStores)(), "the status says %q", status(c).Problems)
	})
}
