package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Some stores start before their disks are mounted. Repair, rebalancing and repacking then
// have some minutes, after which the real disks take the place of those folders.
func TestOldFilesOutliveAStartWithoutTheStoresDisks(t *testing.T) {
	t.Parallel()
	const stores, files = 8, 24
	for unmounted, repacking := range map[int]bool{7: false, 6: true} {
		t.Run(fmt.Sprintf("%d of %d, repacking: %v", unmounted, stores, repacking), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: stores}, func(c *rig.Cluster) {
				ctx, content := context.Background(), bytes.Repeat([]byte("a line of a log\n"), 80_000)
				c.Must(c.Repacker.Pause(ctx))
				for i := range files {
					c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, content))
				}
				c.Sleep(10 * time.Second)
				disks := map[string]rig.Folder{}
				restart := func(change func(name string)) {
					for i := range unmounted {
						name := fmt.Sprint("store-", i+1)
						c.CutPower(name)
						change(name)
						c.Start(name)
					}
					c.Sleep(5 * time.Second)
				}
				restart(func(name string) {
					disks[name] = c.Copy(name)
					c.Wipe(name)
				})
				restart(func(string) {}) // The folders are no longer empty, but still the wrong ones.
				if repacking {
					task.Each(c.Runtime, files, files, func(i int) {
						c.Sleep(time.Duration(i) * 10 * time.Second)                // So they go to several slabs.
						_ = c.Repacker.File(ctx, c.Stat(fmt.Sprint("default/", i))) // Some cannot be read now.
					})
				}
				c.Sleep(2 * time.Minute)
				restart(func(name string) { c.Restore(name, disks[name]) })

				for i := range files {
					c.Check(bytes.Equal(c.Read(fmt.Sprint("default/", i)), content), "file %d has changed", i)
				}
				c.Until("health", 3*time.Minute, c.Healthy)
			})
		})
	}
}
