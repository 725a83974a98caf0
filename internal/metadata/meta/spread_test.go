package meta_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestNoStoreOutsideThePanelObjectsForAChangeThatThePanelNeverHad(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 14}, func(c *rig.Cluster) {
		putAndStatEmpty(c, "default/saved")
		backup := quietBackup(c)
		for _, store := range c.Witnesses() {
			forEachNode(allMetas, func(meta string) { c.Cut(meta, store) })
		}
		c.Check(c.Write(catalog.Verb_VERB_PUT, "default/refused", 0, nil) != nil, "a write was acknowledged without the panel")
		restartMachines(c, allMetas, backup)
		c.Heal()
		c.Sleep(5 * time.Second)
		c.Until("health", time.Minute, c.Healthy)
		c.Stat("default/saved")
	})
}
