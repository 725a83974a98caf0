package meta_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

var twoCells = rig.Shape{Metas: 10, Replicas: 5, Shards: 4, Stores: 18}

func TestNoCellStartsFromACopyWhileAnothersPanelIsAway(t *testing.T) {
	t.Parallel()
	rig.SkipUnderRaceDetector(t)
	for cell := range uint32(2) {
		rig.Play(t, twoCells, func(c *rig.Cluster) {
			c.Must(c.Repacker.Pause(context.Background()))
			awaitCells(c, 2)
			known, metas := c.Meta.Roster(), metasOf(twoCells.Metas)
			name, panel := c.NameIn(uint32(1+slices.Index(known.CellPlan.Homes[1:], cell))), known.PlannedPanel(cell)
			backup := backUpMachines(c, metas)
			for _, store := range known.Witnesses() { // Leaders tell a few other stores too, once a second.
				if !slices.Contains(panel, store.Name) {
					forEachNode(metas, func(meta string) { c.Cut(meta, store.Name) })
				}
			}
			for range 3 {
				c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, nil))
			}
			forEachNode(panel, c.CutPower)
			c.Heal()
			newest := restartMachines(c, metas, backup)
			c.Check(putInEachShard(c) == nil, "a shard has taken a write on the copy")
			c.Check(says(c, "no majority of the stores answers")(), "the status says %q", status(c).Problems)
			forEachNode(panel, c.Start)
			c.Until("the objection", time.Minute, says(c, "an old copy"))
			restartMachines(c, metas, newest)
			c.Until("health", 2*time.Minute, c.Healthy)
			c.Stat(name)
		})
	}
}

func TestAllGroupsCountAsOutdatedWhereverTheyHaveMoved(t *testing.T) {
	t.Parallel()
	rig.SkipUnderRaceDetector(t)
	join := func(c *rig.Cluster) {
		c.Must(c.Operator().Drain(context.Background(), "meta-1"))
		awaitCells(c, 1)
	}
	split := func(c *rig.Cluster) {
		c.Must(c.Operator().Undrain(context.Background(), "meta-1"))
		awaitCells(c, 2)
	}
	for move, steps := range map[string][2]func(*rig.Cluster){"a split": {join, split}, "a merger": {split, join}} {
		for back, copyAll := range waysBack(metasOf(twoCells.Metas)) {
			t.Run(move+", "+back, func(t *testing.T) {
				t.Parallel()
				rig.Play(t, twoCells, func(c *rig.Cluster) {
					steps[0](c)
					goBack := copyAll(c)
					steps[1](c)
					saved := putInEachShard(c)
					goBack()
					c.Sleep(20 * time.Second)
					c.Check(status(c).OutdatedGroups == twoCells.Shards+1, "%d groups are outdated: %q", status(c).OutdatedGroups, status(c).Problems)
					wantRefusal(c, saved[0])
				})
			})
		}
	}
}

// waysBack has the ways to copy some meta nodes, and later to go back to that copy.
func waysBack(metas []string) map[string]func(*rig.Cluster) (goBack func()) {
	return map[string]func(*rig.Cluster) func(){
		"folders": func(c *rig.Cluster) func() {
			backup := backUp(c, metas)
			return func() { restart(c, metas, backup) }
		},
		"machines": func(c *rig.Cluster) func() {
			backup := backUpMachines(c, metas)
			return func() { restartMachines(c, metas, backup) }
		},
		"memory": func(c *rig.Cluster) func() {
			reverts := map[string]func(){}
			forEachNode(metas, func(name string) { reverts[name] = c.SnapshotMachine(name) })
			return func() { forEachNode(metas, func(name string) { reverts[name]() }) }
		},
	}
}
