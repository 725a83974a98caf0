package meta_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// resumeAndPutBack has meta nodes resume from memory and refuse a write, of which they tell two
// stores that have not heard of the last change. Then the newest folders are put back.
func resumeAndPutBack(c *rig.Cluster, uninformed ...string) (found func() bool) {
	revert := snapshotAllMetas(c)
	for _, meta := range allMetas {
		forEachNode(uninformed, func(store string) { c.Cut(meta, store) })
	}
	c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, []byte("saved")))
	newest := backUpMachines(c, allMetas)
	revert()
	c.Heal()
	c.Check(c.Write(catalog.Verb_VERB_PUT, "default/later", 0, nil) != nil, "old metadata took a write")
	c.Until("the status to say so", 20*time.Second, says(c, "an old copy"))
	restartMachines(c, allMetas, newest)
	return func() bool {
		_, err := c.Files.Stat(context.Background(), "default/saved")
		return err == nil
	}
}

// misleadEachPair plays that story for any two of five stores, as only those are misled that a leader tells first.
func misleadEachPair(t *testing.T, then func(c *rig.Cluster, found func() bool)) {
	for second := range 5 {
		for first := range second {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 5}, func(c *rig.Cluster) {
				then(c, resumeAndPutBack(c, fmt.Sprint("store-", first+1), fmt.Sprint("store-", second+1)))
			})
		}
	}
}

func TestARecoveryLosesNothingAfterResumedMetaNodesHaveMisledStores(t *testing.T) {
	t.Parallel()
	misleadEachPair(t, func(c *rig.Cluster, found func() bool) {
		c.Sleep(10 * time.Second)
		c.Must(c.Operator().AcceptLoss(context.Background()))
		c.Until("the file", time.Minute, found)
		c.Until("health", time.Minute, c.Healthy)
		c.Check(string(c.Read("default/saved")) == "saved", "the file has changed")
	})
}
