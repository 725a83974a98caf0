package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func recordOfLastSlab(c *rig.Cluster, name string) *catalog.Slab {
	id := slabOf(c, name)
	records, err := c.Meta.Slabs(context.Background(), []uint64{id})
	c.Must(err)
	return records.Found[id]
}

// The slab's last bytes are those of a stopped shard, and its writer is dead. Two copies lose them while their stores run.
func TestTwoShortCopiesDoNotCutAnOpenSlabsThird(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 4}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		near, far, content := c.NameIn(1), c.NameIn(2), bytes.Repeat([]byte{7}, 100)
		stageTogetherInFirstShard(c, content, near, far)
		record, last := recordOfLastSlab(c, far), chunksOfFile(c, far)[0]
		c.Isolate("gateway-1")
		for position, held := range record.Copies[:2] {
			file, err := c.Disks[held.Store].Mount(c.Processes["gateway-1"]).Open(fileOf(record, position))
			c.Must(err)
			c.Must(file.Truncate(last.Offset))
			c.Must(file.Sync())
		}
		node := c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[2].Replicas[0]).Name
		c.CutPower(node)
		c.Sleep(2 * time.Minute)
		c.Start(node)
		c.Sleep(time.Minute)
		c.Heal()
		c.Check(bytes.Equal(c.Read(far), content), "the file is wrong")
	})
}

// All three stores start on backups from the slab's middle, and then get their own disks back.
func TestOldDisksThatAgreeDoNotCutAnOpenSlab(t *testing.T) {
	t.Parallel()
	for _, shardStops := range []bool{false, true} {
		t.Run(fmt.Sprint("shard stops: ", shardStops), func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
				c.Must(c.Repacker.Pause(context.Background()))
				near, far, line := c.NameIn(1), c.NameIn(2), bytes.Repeat([]byte{7}, 100)
				open := stageTogetherInFirstShard(c, line, near, far)
				stores, old, own := c.Stores(near), map[string]rig.Folder{}, map[string]rig.Folder{}
				for _, store := range stores {
					old[store] = c.Copy(store)
				}
				c.Must(c.Append(near, line))
				c.Must(c.Append(far, line))
				c.Check(slabOf(c, far) == open, "the writer has left the slab")
				c.Isolate("gateway-1")
				node := c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[2].Replicas[0]).Name
				if shardStops {
					c.CutPower(node)
				}
				for _, folders := range []map[string]rig.Folder{old, own} {
					for _, store := range stores {
						c.CutPower(store)
						if len(own) < len(stores) {
							own[store] = c.Copy(store)
						}
						c.Restore(store, folders[store])
					}
					for _, store := range stores {
						c.Start(store)
					}
					c.Sleep(90 * time.Second)
				}
				if shardStops {
					c.Start(node)
				}
				c.Heal()
				for _, name := range []string{near, far} {
					c.Check(bytes.Equal(c.Read(name), slices.Concat(line, line)), "%s is wrong", name)
				}
			})
		})
	}
}

// The writer wakes with a lease that has not lapsed, and knows nothing of the fence.
func TestAPausedWriterGoesOnAfterItsSlabWasFenced(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		near, far, line := c.NameIn(1), c.NameIn(2), bytes.Repeat([]byte{7}, 100)
		stageTogetherInFirstShard(c, line, near, far)
		c.CutPower("store-1")
		c.Wipe("store-1")
		c.Start("store-1")
		c.Freeze(40 * time.Second)
		c.Check(recordOfLastSlab(c, near).Final(), "the slab is still open")
		for _, name := range []string{near, far} {
			c.Must(c.Append(name, line))
			c.Check(bytes.Equal(c.Read(name), slices.Concat(line, line)), "%s is wrong", name)
		}
	})
}

// The file and the record of its slab are in the running shard. All stores restart, and then die one after another.
func TestADeadWritersSlabIsRepairedAfterAPowerCutThatAShardDoesNotSurvive(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 6}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		file, content := c.NameIn(1), bytes.Repeat([]byte{7}, 100)
		stageTogetherInFirstShard(c, content, file, c.NameIn(2))
		holders := c.Stores(file)
		c.Isolate("gateway-1")
		c.CutPower(c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[2].Replicas[0]).Name)
		for _, store := range holders {
			c.CutPower(store)
			c.Start(store)
		}
		for _, store := range holders {
			c.Sleep(2 * time.Minute)
			c.CutPower(store)
		}
		c.Heal()
		c.Check(bytes.Equal(c.Read(file), content), "the file is wrong")
	})
}
