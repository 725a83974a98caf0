package repair_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

// The file and the record of its slab are both in the first shard. The gateway runs this script, so it is cut off and not killed.
func TestADeadWritersSlabIsRepairedWhileAnotherShardIsDown(t *testing.T) {
	for name, otherShardStops := range map[string]bool{"control": false, "the other shard stops": true} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 4}, func(c *rig.Cluster) {
				ctx, file := context.Background(), c.NameIn(1)
				c.Must(c.Repacker.Pause(ctx))
				var open uint64
				for entry.ShardOf(open) != 1 {
					c.Sleep(chunks.LongestSlabAge)
					c.Must(c.Write(catalog.Verb_VERB_PUT, file, 0, bytes.Repeat([]byte{7}, 100)))
					_, err := c.Files.Layout(ctx, file, func(*catalog.Info, *entry.Entry) error { return nil }, func(x files.PlacedExtent) error {
						open = x.Chunk.Slab
						return nil
					})
					c.Must(err)
				}
				holders := c.Stores(file)
				spare := slices.DeleteFunc([]string{"store-1", "store-2", "store-3", "store-4"}, func(s string) bool { return slices.Contains(holders, s) })[0]
				if otherShardStops {
					c.CutPower(c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[2].Replicas[0]).Name)
				}
				c.Isolate("gateway-1")
				c.CutPower(holders[0])
				c.Sleep(4 * time.Minute)
				for id := range uint32(16) {
					if slices.Contains(c.Copies(spare), slab.ID{Slab: open, Copy: id}.FileName()) {
						return
					}
				}
				t.Errorf("%s has been dead for 4 minutes, and %s has no copy in its place", holders[0], spare)
			})
		})
	}
}

// replaceDisk brings a store back as a witness, and without its copies.
func replaceDisk(c *rig.Cluster, store string) {
	c.Wipe(store)
	c.Start(store)
}

// The stopped shard's bytes are the slab's last, and nobody is left who knows of them.
func TestADeadWritersSlabKeepsAStoppedShardsBytes(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 4}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		near, far, content := c.NameIn(1), c.NameIn(2), bytes.Repeat([]byte{7}, 100)
		stageTogetherInFirstShard(c, content, near, far)
		holders, node := c.Stores(near), c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[2].Replicas[0]).Name
		c.CutPower(node)
		c.Isolate("gateway-1")
		c.CutPower(holders[0])
		c.Sleep(5 * time.Minute)
		c.CutPower(holders[1])
		c.CutPower(holders[2])
		c.Heal()
		replaceDisk(c, holders[2])
		c.Check(bytes.Equal(c.Read(near), content), "the running shard's file is wrong")
		c.Start(holders[0])
		c.Start(holders[1])
		c.Start(node)
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(far), content), "the stopped shard's file is wrong")
	})
}

// The meta node restarts so often that the dead writer's lease never lapses.
func TestADeadWritersSlabIsRepairedBeforeItsLeaseLapses(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		file, content := c.NameIn(1), bytes.Repeat([]byte{7}, 100)
		c.Must(c.Append(file, content))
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
		c.Sleep(10 * time.Second)
		c.CutPower("store-2")
		c.CutPower("store-3")
		c.Heal()
		replaceDisk(c, "store-3")
		c.Check(bytes.Equal(c.Read(file), content), "the file is wrong")
	})
}
