package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// A store has a sound replaced copy beside a successor that has rotted. The other two copies are away or lost.
func TestAReplacedCopyOutlivesARottenSuccessor(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"away", "away and reported", "lost", "lost and reported", "rotten and reported"} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 3}, func(c *rig.Cluster) {
				record := c.PlantSlabs(1, "store-1", "store-2", "store-3")[0]
				c.Sleep(time.Minute)
				old, content := c.Copies("store-1")[0], make([]byte, record.Length)
				file, err := c.Disks["store-1"].Mount(c.Processes["gateway-1"]).Open(old)
				c.Must(err)
				_, err = file.ReadAt(content, 0)
				c.Must(err)
				c.CutPower("store-1")
				c.Wipe("store-1")
				c.Start("store-1")
				c.Until("the repair", 5*time.Minute, func() bool { return len(c.Copies("store-1")) == 1 && c.Healthy() })
				rot := func(store string) {
					file, err := c.Disks[store].Mount(c.Processes["gateway-1"]).Open(c.Copies(store)[0])
					c.Must(err)
					_, err = file.WriteAt([]byte("rot"), 0)
					c.Must(err)
				}

				c.CutPower("store-1")
				rot("store-1")
				file, err = c.Disks["store-1"].Mount(c.Processes["gateway-1"]).Create(old)
				c.Must(err)
				_, err = file.WriteAt(content, 0)
				c.Must(err)
				report := func() {
					_, err = c.Inspector.Meta.Do(context.Background(), entry.ShardOf(record.Id), &catalog.Command{Kind: &catalog.Command_SuspectSlab{SuspectSlab: record.Id}})
					c.Must(err)
				}
				if name == "away and reported" { // Without any store, the shard takes no report.
					report()
				}
				for _, other := range []string{"store-2", "store-3"} {
					c.CutPower(other)
					switch name[:4] {
					case "lost":
						c.Wipe(other)
						c.Start(other)
					case "rott":
						rot(other)
						c.Start(other)
					}
				}
				if len(name) > 4 && name[:4] != "away" {
					report()
				}
				c.Sleep(time.Minute)
				c.Start("store-1")
				if name[:4] == "away" { // Or the store would keep the copy only for want of a shard to ask.
					c.Sleep(time.Second)
					c.NameNewPanels()
				}
				c.Sleep(5 * time.Minute)
				kept := slices.Contains(c.Copies("store-1"), old)
				if name[:4] == "away" {
					for _, other := range []string{"store-2", "store-3"} {
						c.Wipe(other)
						c.Start(other)
					}
				}
				c.Sleep(10 * time.Minute)
				c.Check(isSound(c, records(c)[0]), "the slab is lost; its sound copy was kept for five minutes: %v", kept)
			})
		})
	}
}
