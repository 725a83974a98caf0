package reclaim_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

// The other slabs keep the scrub away, so nobody knows of the rot when the store with the replaced copy comes back.
func TestAReplacedCopyOutlivesListedOnesThatHaveRottedUnnoticed(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Run("quick disks", func(t *testing.T) { playUnnoticedRot(t, 0) })
	t.Run("reading a copy takes long", func(t *testing.T) { playUnnoticedRot(t, 16*time.Second) })
}

func playUnnoticedRot(t *testing.T, verifyTime time.Duration) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		ctx, content := context.Background(), incompressibleBytes(1<<20)
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, content))
		c.Sleep(time.Minute)
		away := c.Stores("default/file")[0]
		c.CutPower(away)
		c.Until("the repair", 5*time.Minute, func() bool { return !slices.Contains(c.Stores("default/file"), away) })
		var record *catalog.Slab
		c.Must(c.Inspector.EachPage(ctx, 1, func(slabs []*catalog.Slab) error { record = slabs[0]; return nil }))
		c.PlantSlabs(4000, record.Stores()...)
		c.Sleep(45 * time.Second)
		for _, held := range record.Copies {
			file, err := c.Disks[held.Store].Mount(c.Processes["gateway-1"]).Open(slab.ID{Slab: record.Id, Copy: held.Id}.FileName())
			c.Must(err)
			_, err = file.WriteAt([]byte("rot"), 100)
			c.Must(errors.Join(err, file.Sync()))
		}
		slowUntil := c.Runtime.Elapsed() + 2*time.Minute
		for _, held := range record.Copies {
			c.RestartOnFaultyDisk(held.Store).Fault = func(rt task.Runtime, operation, name string) error {
				if operation == "read" && name == (slab.ID{Slab: record.Id, Copy: held.Id}).FileName() && slowUntil > c.Runtime.Elapsed() {
					task.Sleep(ctx, rt, verifyTime)
				}
				return nil
			}
		}
		c.Start(away)
		c.Sleep(6 * time.Minute)
		c.Check(bytes.Equal(c.Read("default/file"), content), "the file has changed")
	})
}
