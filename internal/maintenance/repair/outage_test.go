package repair_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/repair"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

// stopSecondShard returns the node to start again, once the gateway knows that the shard is down.
func stopSecondShard(c *rig.Cluster) (node string) {
	c.Must(c.Repacker.Pause(context.Background()))
	node = c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[2].Replicas[0]).Name
	c.CutPower(node)
	c.Sleep(10 * time.Second)
	return node
}

func TestWhatIsWrittenWhileAnotherShardIsDownIsRepaired(t *testing.T) {
	for name, length := range map[string]int{"staged": 100, "uploaded": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 4}, func(c *rig.Cluster) {
				stopSecondShard(c)
				file, content := c.NameIn(1), bytes.Repeat([]byte{7}, length)
				c.Must(c.Append(file, content))
				lost := c.Stores(file)[0]
				c.Processes[lost].Kill()
				c.Until("the repair", repair.Grace+2*time.Minute, func() bool { return !slices.Contains(c.Stores(file), lost) })
				c.Check(bytes.Equal(c.Read(file), content), "the file is wrong")
			})
		})
	}
}

// The slab is still open when the shard stops, and has bytes of both shards, the stopped one's last.
func TestASlabThatWasOpenWhenAShardStoppedIsRepairedWithoutIt(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 4}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		near, far, content := c.NameIn(1), c.NameIn(2), bytes.Repeat([]byte{7}, 100)
		slab := stageTogetherInFirstShard(c, content, near, far)
		node := stopSecondShard(c)

		lost := c.Stores(near)[0]
		c.Processes[lost].Kill()
		c.Until("the repair", repair.Grace+2*time.Minute, func() bool { return !slices.Contains(c.Stores(near), lost) })
		c.Check(bytes.Equal(c.Read(near), content), "the running shard's file is wrong")

		// Now only the stopped shard needs the slab, and nobody knows that it does.
		remove(c, near)
		c.Sleep(3 * time.Minute)
		c.Start(node)
		c.Sleep(3 * time.Minute)
		c.Check(bytes.Equal(c.Read(far), content), "the stopped shard's file is wrong")

		remove(c, far)
		c.Until("the slab's deletion", 3*time.Minute, func() bool {
			records, err := c.Meta.Slabs(context.Background(), []uint64{slab})
			return err == nil && records.Deleted[slab]
		})
	})
}

// stageTogetherInFirstShard writes two new files until they share a slab whose record is in the first shard.
func stageTogetherInFirstShard(c *rig.Cluster, content []byte, first, second string) (slab uint64) {
	for {
		c.Must(c.Append(first, content))
		c.Must(c.Append(second, content))
		if slab = slabOf(c, first); entry.ShardOf(slab) == 1 && slab == slabOf(c, second) {
			return slab
		}
		remove(c, first)
		remove(c, second)
		c.Sleep(chunks.LongestSlabAge)
	}
}

func remove(c *rig.Cluster, name string) { c.Must(c.Write(catalog.Verb_VERB_DELETE, name, 0, nil)) }

func slabOf(c *rig.Cluster, name string) (slab uint64) {
	_, err := c.Files.Layout(context.Background(), name, func(*catalog.Info, *entry.Entry) error { return nil }, func(piece files.PlacedExtent) error {
		slab = piece.Chunk.Slab
		return nil
	})
	c.Must(err)
	return slab
}

// The small write is staged in a slab that excludes its shard, and which is deleted without asking that.
func TestWritesThatOutwaitTheirShardsOutageKeepTheirBytes(t *testing.T) {
	for name, length := range map[string]int{"staged": 100, "uploaded": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
				node := stopSecondShard(c)
				file, content := c.NameIn(2), bytes.Repeat([]byte{7}, length)
				task.All(c.Runtime, func() { c.Must(c.Append(file, content)) }, func() {
					c.Sleep(3 * time.Second)
					c.Start(node)
				})
				c.Sleep(3 * time.Minute)
				c.Check(bytes.Equal(c.Read(file), content), "the file is wrong")
			})
		})
	}
}
