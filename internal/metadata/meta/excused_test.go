package meta_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

var (
	sixStores   = rig.Shape{Metas: 3, Replicas: 3, Stores: 6}
	laterStores = []string{"store-4", "store-5", "store-6"}
)

func forEachNode(names []string, do func(string)) {
	for _, name := range names {
		do(name)
	}
}

func awaitExcused(c *rig.Cluster, stores ...string) {
	c.Until("the witnesses to change", 6*time.Minute, func() bool { return slices.Equal(c.Meta.Roster().ExcusedWitnesses, stores) })
	c.Sleep(witnessWindow)
}

func wantNoStart(c *rig.Cluster, why string) {
	c.Sleep(time.Minute)
	_, err := c.Files.Stat(context.Background(), "default/later")
	c.Check(err != nil && says(c, why)(), "%v, and the status says %q", err, status(c).Problems)
}

func TestHalfOfTheStoresThatDiedAtOnceLongAgoHoldUpNoRestart(t *testing.T) {
	t.Parallel()
	for stores, dead := range map[int][]string{4: allStores[:2], 6: allStores} {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: stores}, func(c *rig.Cluster) {
			c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, nil))
			forEachNode(dead, c.CutPower)
			c.Sleep(6 * time.Minute)
			restart(c, allMetas, backUp(c, allMetas))
			c.Until("a read", time.Minute, func() bool { _, err := c.Files.Stat(context.Background(), "default/file"); return err == nil })
		})
	}
}

// Whole machines go back each time, and the gateway knows no better.
func TestExcusedWitnessesLetNoOldMetadataStart(t *testing.T) {
	t.Parallel()
	const tooFew, old = "no majority of the stores", "an old copy"
	for name, script := range map[string]func(c *rig.Cluster){
		"the dead ones return with a backup of their time": func(c *rig.Cluster) {
			backup := backUpMachines(c, allMetas)
			forEachNode(allStores, c.CutPower)
			awaitExcused(c, allStores...)
			forEachNode(laterStores, c.CutPower)
			restartMachines(c, allMetas, backup)
			forEachNode(allStores, c.Start)
			wantNoStart(c, tooFew)
		},
		"they return, and are no majority of those that count": func(c *rig.Cluster) {
			forEachNode(allStores, c.CutPower)
			awaitExcused(c, allStores...)
			backup := backUpMachines(c, allMetas)
			c.Must(c.Append("default/later", []byte("x")))
			c.Sleep(witnessWindow)
			forEachNode(laterStores, c.CutPower)
			restartMachines(c, allMetas, backup)
			forEachNode(allStores, c.Start)
			wantNoStart(c, tooFew)
		},
		"they count again, and a backup that excuses them is old": func(c *rig.Cluster) {
			forEachNode(allStores, c.CutPower)
			awaitExcused(c, allStores...)
			backup := backUpMachines(c, allMetas)
			forEachNode(allStores, c.Start)
			awaitExcused(c)
			forEachNode(laterStores, c.CutPower)
			c.Must(c.Append("default/later", []byte("x")))
			c.Sleep(witnessWindow)
			forEachNode(allStores, c.CutPower)
			restartMachines(c, allMetas, backup)
			forEachNode(laterStores, c.Start)
			wantNoStart(c, old)
		},
		"a minority excuses nobody": func(c *rig.Cluster) {
			forEachNode(append(slices.Clone(allStores), "store-4"), c.CutPower)
			c.Sleep(6 * time.Minute)
			restartMachines(c, allMetas, backUpMachines(c, allMetas))
			wantNoStart(c, tooFew)
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, sixStores, func(c *rig.Cluster) {
				c.Sleep(witnessWindow)
				script(c)
			})
		})
	}
}

// missEverything has some of the three stores that count miss the return of the excused ones, and a
// write. Then the meta nodes' machines go back, and only those stores are up.
func missEverything(c *rig.Cluster, ignorant []string) {
	forEachNode(allStores, c.CutPower)
	awaitExcused(c, allStores...)
	backup := backUpMachines(c, allMetas)
	forEachNode(ignorant, c.CutPower)
	forEachNode(allStores, c.Start)
	awaitExcused(c)
	c.Until("a write", time.Minute, func() bool { return c.Append("default/later", []byte("x")) == nil })
	c.Sleep(witnessWindow)
	forEachNode(slices.DeleteFunc(storeNames(6), func(store string) bool { return slices.Contains(ignorant, store) }), c.CutPower)
	restartMachines(c, allMetas, backup)
	forEachNode(ignorant, c.Start)
	c.Sleep(time.Minute)
	wantNotDenied(c, "default/later")
}

func TestTwoStoresOfSixThatMissedEverythingStartNoOldMachines(t *testing.T) {
	t.Parallel()
	rig.Play(t, sixStores, func(c *rig.Cluster) { missEverything(c, laterStores[:2]) })
}

func TestOldMachinesDoNotStartOnAllTheStoresThatCountedInTheirTime(t *testing.T) {
	knownbug.Open(t, "recent-meta-backup-loses-writes")
	rig.Play(t, sixStores, func(c *rig.Cluster) { missEverything(c, laterStores) })
}
