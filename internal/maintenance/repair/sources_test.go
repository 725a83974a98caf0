package repair_test

import (
	"bytes"
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func isSound(c *rig.Cluster, record *catalog.Slab) bool {
	return !slices.ContainsFunc(record.Copies, func(held *catalog.Copy) bool {
		return c.Inspector.Stores.Verify(context.Background(), held.Store, inventory.Shape(record, held)) != nil
	})
}

func TestAReplacedCopyThatTurnsUpSavesItsSlab(t *testing.T) {
	for name, lose := range map[string]func(c *rig.Cluster, record *catalog.Slab, position int){
		"the listed copies are gone": func(c *rig.Cluster, record *catalog.Slab, position int) {
			name := record.Copies[position].Store
			c.CutPower(name)
			c.Wipe(name)
			c.Start(name)
		},
		"they are all damaged": func(c *rig.Cluster, record *catalog.Slab, position int) {
			file, err := c.Disks[record.Copies[position].Store].Mount(c.Processes["meta-1"]).Open(fileOf(record, position))
			c.Must(err)
			_, err = file.WriteAt([]byte("rot"), 0)
			c.Must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
				c.PlantSlabs(1, "store-1", "store-2", "store-3")
				c.CutPower("store-1")
				c.Until("the repair", 3*time.Minute, func() bool { return countOn(c, "store-1") == 0 })
				record := records(c)[0]
				for position := range record.Copies {
					lose(c, record, position)
				}
				c.Until("the loss to show", 2*time.Minute, func() bool { return !isSound(c, record) })
				c.Sleep(2 * time.Minute)

				c.Start("store-1")
				c.Until("three sound copies", 3*time.Minute, func() bool { return isSound(c, records(c)[0]) && c.Healthy() })
				c.Until("the replaced copy to go", 3*time.Minute, func() bool { return len(c.Copies("store-1")) == countOn(c, "store-1") })
			})
		})
	}
}

// Four of six fragments are made anew on folders that are then taken away.
func TestReplacedFragmentsThatTurnUpSaveTheirStripe(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		content := noise(3 << 20)
		_, err := c.Files.Change(context.Background(), &files.Request{
			Verb: catalog.Verb_VERB_PUT, Name: "default/cold", Body: bytes.NewReader(content), Length: int64(len(content)),
			Tier: entry.Tier_TIER_COLD, Verify: func() (*entry.Attributes, error) { return &entry.Attributes{}, nil },
		})
		c.Must(err)
		c.Sleep(3 * time.Minute)
		stores, disks := c.Stores("default/cold")[:4], map[string]rig.Folder{}
		for _, name := range stores {
			c.CutPower(name)
			disks[name] = c.Copy(name)
			c.Wipe(name)
			c.Start(name)
			c.Sleep(time.Minute)
		}
		for _, name := range stores {
			c.CutPower(name)
			c.Restore(name, disks[name])
			c.Start(name)
		}
		c.Sleep(10 * time.Second)
		c.Until("health", 3*time.Minute, c.Healthy)
		c.Check(bytes.Equal(c.Read("default/cold"), content), "the file has changed")
	})
}

func TestAStoreThatWasGivenUpIsStillASource(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		c.PlantSlabs(3, "store-1", "store-2", "store-3")
		for _, name := range []string{"store-1", "store-2", "store-3"} {
			faulty := c.RestartOnFaultyDisk(name)
			c.Sleep(time.Second)
			faulty.Fault = func(_ task.Runtime, operation, _ string) error {
				if slices.Contains([]string{"open", "stat", "list", "read"}, operation) {
					return nil
				}
				return syscall.EROFS
			}
		}
		deadline := c.Runtime.Elapsed() + 5*time.Minute
		c.NameNewPanels()
		c.Until("the copies to leave the read-only disks", deadline-c.Runtime.Elapsed(), func() bool {
			return countOn(c, "store-1")+countOn(c, "store-2")+countOn(c, "store-3") == 0
		})
		c.Check(isSound(c, records(c)[0]), "the new copies are not sound")
	})
}
