package reclaim_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

// One slab has proved sound at once. Its listed copies are lost while the sweep still waits for the check of another.
func TestAReplacedCopyOutlivesListedOnesThatAreLostAfterTheirCheck(t *testing.T) {
	t.Run("the shard stops without them", func(t *testing.T) { loseListedCopiesAfterTheirCheck(t, time.Minute) })
	t.Run("they stay as witnesses", func(t *testing.T) { loseListedCopiesAfterTheirCheck(t, 0) })
}

func loseListedCopiesAfterTheirCheck(t *testing.T, outage time.Duration) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		ctx, content := context.Background(), incompressibleBytes(2<<20)
		c.Must(c.Repacker.Pause(ctx))
		for _, name := range []string{"default/quick", "default/slow"} {
			c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, content))
			c.Sleep(time.Minute)
		}
		c.AddStore("store-4", "rack-4")
		c.CutPower("store-1")
		c.Sleep(2 * time.Minute)
		var slow *catalog.Slab
		c.Must(c.Inspector.EachPage(ctx, 1, func(slabs []*catalog.Slab) error { slow = slabs[len(slabs)-1]; return nil }))
		c.Check(!slices.Contains(slow.Stores(), "store-1"), "the slab is %v", slow)
		waiting := false
		for _, held := range slow.Copies {
			c.RestartOnFaultyDisk(held.Store).Fault = func(rt task.Runtime, operation, name string) error {
				if operation == "read" && name == (slab.ID{Slab: slow.Id, Copy: held.Id}).FileName() {
					waiting = true
					task.Sleep(ctx, rt, 15*time.Second)
				}
				return nil
			}
		}
		c.Start("store-1")
		c.Until("the check of the slow slab", time.Minute, func() bool { return waiting })
		c.Sleep(5 * time.Second)
		c.Check(len(c.Copies("store-1")) == 2, "the store has %v", c.Copies("store-1"))
		for _, name := range slow.Stores() {
			c.CutPower(name)
			c.Wipe(name)
		}
		c.Sleep(outage)
		for _, name := range slow.Stores() {
			c.Start(name)
		}
		c.Sleep(2 * time.Minute)
		c.Check(bytes.Equal(c.Read("default/quick"), content), "the file has changed")
	})
}
