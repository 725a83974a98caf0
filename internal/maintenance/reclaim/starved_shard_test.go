package reclaim_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Whichever shard writes first finds no room, ever. The other's swaps fit.
func TestAShardWithoutRoomLetsTheOthersOfAFullClusterRepack(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		faulty := c.RestartOnFaultyDisk("store-1")
		c.Until("health", time.Minute, c.Healthy)
		for i := range 16 {
			c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, incompressibleBytes(1000)))
		}
		for _, name := range []string{"store-1", "store-2", "store-3"} {
			c.Disks[name].NearlyFull = true
		}
		c.Sleep(2 * time.Minute)
		var starved uint32
		faulty.Fault = func(_ task.Runtime, operation, name string) error {
			id, err := strconv.ParseUint(name[:min(16, len(name))], 16, 64)
			if operation != "create" || err != nil || !strings.HasSuffix(name, ".slab") {
				return nil
			}
			if starved == 0 {
				starved = entry.ShardOf(id)
			}
			if entry.ShardOf(id) == starved {
				return syscall.ENOSPC
			}
			return nil
		}
		c.Must(c.Repacker.Resume(ctx))
		c.Until("a swap", 10*time.Minute, func() bool { return c.Inspector.Status(ctx).Repack.BacklogFiles < 16 })
		c.Check(starved != 0, "no shard was starved")
	})
}
