package reclaim_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

// Each of the copies takes as long to delete as a thousand would.
func TestAFreshOrphanDoesNotWaitBehindAMassOfMissedDeletions(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, stores := context.Background(), []string{"store-1", "store-2", "store-3"}
		condemn := func(slabs ...*catalog.Slab) {
			var commands []*catalog.Command
			for _, record := range slabs {
				commands = append(commands, &catalog.Command{Kind: &catalog.Command_Released{Released: &catalog.Released{Slab: record.Id, Shard: 1}}})
			}
			_, err := c.Meta.DoAll(ctx, 1, commands)
			c.Must(err)
			c.Sleep(time.Minute)
		}
		awaitEnd := func(what string, record *catalog.Slab) {
			name := slab.ID{Slab: record.Id, Copy: record.Copies[0].Id}.FileName()
			c.Check(slices.Contains(c.Copies("store-1"), name), "the deletion of %s was not missed", what)
			for range 60 {
				if c.Sleep(10 * time.Second); !slices.Contains(c.Copies("store-1"), name) {
					return
				}
			}
			c.Check(false, "%s is still there after ten minutes", what)
		}
		slabs := c.PlantSlabs(1200, stores...)
		last, later := slabs[len(slabs)-2], slabs[len(slabs)-1]
		c.Processes["store-1"].Kill()
		condemn(slabs[:len(slabs)-1]...)
		c.RestartOnFaultyDisk("store-1").Fault = func(rt task.Runtime, operation, name string) error {
			if operation == "remove" && strings.HasSuffix(name, ".slab") {
				task.Sleep(ctx, rt, time.Second)
			}
			return nil
		}
		awaitEnd("the last slab before the outage", last)

		c.Cut("meta-1", "store-1")
		condemn(later)
		c.Heal()
		awaitEnd("a slab that was deleted during the sweep", later)
	})
}
