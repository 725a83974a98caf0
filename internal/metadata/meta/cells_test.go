package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/test/rig"
)

func awaitCells(c *rig.Cluster, count uint32) {
	c.Until("the cells", 5*time.Minute, func() bool {
		list, _ := c.Operator().List(context.Background())
		return list.GroupsSettled && c.Meta.Roster().Cells() == count
	})
	c.Sleep(witnessWindow)
	c.Until("health", time.Minute, c.Healthy)
}

func TestEachCellWaitsOnlyForItsOwnStoresAndReplacesADeadOne(t *testing.T) {
	t.Parallel()
	rig.SkipUnderRaceDetector(t)
	const shards, stores = 6, 30
	rig.Play(t, rig.Shape{Metas: 15, Replicas: 5, Shards: shards, Stores: stores, Racks: 3}, func(c *rig.Cluster) {
		awaitCells(c, 3)
		known, told := c.Meta.Roster(), 0
		for i := range stores {
			store := fmt.Sprint("store-", i+1)
			c.Intercept(store, "store.Witness", func(request []byte) {
				updates := &timeline.Updates{}
				c.Must(updates.UnmarshalVT(request))
				for _, group := range updates.Groups() {
					told++
					c.Check(!updates.Urgent || slices.Contains(known.PlannedPanel(known.HomeOf(group)), store), "%s was told of group %d", store, group)
				}
			})
		}
		for shard := range uint32(shards) {
			c.Must(c.Append(c.NameIn(shard+1), []byte("x")))
		}
		var seated []string
		for _, cell := range c.Inspector.Status(context.Background()).Cells {
			c.Check(len(cell.MetaNodes) == 5 && cell.Shards == 2 && cell.ShardsAway == 0, "the status has %+v", cell)
			seated = append(seated, cell.Panel...)
		}
		slices.Sort(seated)
		c.Check(told >= 5*shards && len(slices.Compact(seated)) == 27, "%d calls went to %v", told, seated)
	})
	rig.Play(t, rig.Shape{Metas: 10, Replicas: 3, Shards: 2, Stores: 19}, func(c *rig.Cluster) {
		awaitCells(c, 2)
		before := c.Meta.Roster()
		dead := before.PlannedPanel(1)[0]
		c.CutPower(dead)
		c.AwaitPanelsWithout(dead)
		c.Check(len(c.Witnesses()) == 18 && slices.Equal(c.Meta.Roster().PlannedPanel(0), before.PlannedPanel(0)), "the panels are %v", c.Meta.Roster().Panels)
	})
}

// The machines of a cell that has given away all its shards resume from a snapshot of their memory, in which they lead them.
func TestACellThatResumesAfterItsShardsHaveLeftAnswersNothingOld(t *testing.T) {
	t.Parallel()
	rig.SkipUnderRaceDetector(t)
	rig.Play(t, rig.Shape{Metas: 10, Replicas: 5, Shards: 2, Stores: 18}, func(c *rig.Cluster) {
		awaitCells(c, 2)
		known := c.Meta.Roster()
		cell := 1 - known.HomeOf(0)
		name := c.NameIn(uint32(slices.Index(known.CellPlan.Homes, cell)))
		c.Must(c.Append(name, []byte("old")))
		metas := c.Inspector.Status(context.Background()).Cells[cell].MetaNodes
		var reverts []func()
		for _, meta := range metas {
			reverts = append(reverts, c.SnapshotMachine(meta))
		}
		drainMetas(metas...)(c)
		awaitCells(c, 1)
		c.Must(c.Append(name, []byte(", new")))
		for _, revert := range reverts {
			revert()
		}
		for range 30 {
			c.Check(string(c.Read(name)) == "old, new", "the file is %q", c.Read(name))
			c.Sleep(time.Second)
		}
		c.Until("health", 5*time.Minute, c.Healthy)
	})
}
