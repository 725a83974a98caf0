package repair_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

// loseStoresOfAStoppedHome stages a file of the first shard in a slab of the second, stops that
// shard, and then the slab's stores, one after another.
func loseStoresOfAStoppedHome(t *testing.T, meanwhile func(*rig.Cluster)) {
	t.Helper()
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 6}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		file, content := c.NameIn(1), bytes.Repeat([]byte{7}, 100)
		for slab := uint64(0); entry.ShardOf(slab) != 2; slab = slabOf(c, file) {
			c.Sleep(chunks.LongestSlabAge)
			c.Must(c.Write(catalog.Verb_VERB_PUT, file, 0, content))
		}
		holders := c.Stores(file)
		stopSecondShard(c)
		meanwhile(c)
		for _, store := range holders {
			c.CutPower(store)
			c.Sleep(2 * time.Minute)
		}
		c.Check(bytes.Equal(c.Read(file), content), "the file is wrong")
	})
}

func TestARepackSavesAFileWhoseSlabsHomeIsDown(t *testing.T) {
	loseStoresOfAStoppedHome(t, func(c *rig.Cluster) {
		_ = c.Repacker.Resume(context.Background()) // The stopped shard does not answer.
	})
}

func TestASlabIsRepairedWhileItsHomeIsDown(t *testing.T) {
	loseStoresOfAStoppedHome(t, func(*rig.Cluster) {})
}

// The gateway repacks here. The meta node restarts so often that its lease never lapses.
func TestADeadRepackersSlabIsRepairedBeforeItsLeaseLapses(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		ctx, file := context.Background(), c.NameIn(1)
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Append(file, bytes.Repeat([]byte{7}, 100)))
		c.Must(c.Repacker.File(ctx, c.Stat(file)))
		c.Isolate("gateway-1")
		c.CutPower("store-1")
		c.Wipe("store-1")
		c.Start("store-1")
		for range 3 {
			c.Sleep(25 * time.Second)
			c.CutPower("meta-1")
			c.Start("meta-1")
		}
		c.Check(len(c.Copies("store-1")) > 0, "the emptied store has no copy")
	})
}
