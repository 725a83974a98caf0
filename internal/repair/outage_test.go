package repair_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/repair"
	"fernhill.example/quarry/internal/task"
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
