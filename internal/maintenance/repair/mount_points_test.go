package repair_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/test/rig"
)

// askedAboutFolders returns the stores whose folders the status wants confirmed.
func askedAboutFolders(c *rig.Cluster) (names []string) {
	for _, problem := range c.Inspector.Status(context.Background()).Problems {
		if name, _, asked := strings.Cut(problem.What, " started on an empty folder"); asked {
			names = append(names, name)
		}
	}
	return names
}

// Of five stores that lose their folders, the first lacks its mount, the second never had one, and the others have new disks.
func TestAStoreTellsAMissingMountFromANewDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Stores: 5, Lasts: 2 * time.Hour}, func(c *rig.Cluster) {
		stores := []string{"store-1", "store-2", "store-3", "store-4", "store-5"}
		c.Mounts = map[string]string{"store-1": "/data", "store-2": "/", "store-3": "/data", "store-4": "/data", "store-5": "/data"}
		for _, wiped := range []bool{false, true} {
			for _, name := range stores {
				if c.CutPower(name); wiped {
					c.Wipe(name)
					c.Mounts["store-1"] = "/"
				}
				c.Start(name)
			}
			c.Sleep(20 * time.Second)
		}
		c.Check(slices.Equal(askedAboutFolders(c), stores[:1]), "at first the status asks about %v", askedAboutFolders(c))
		c.Sleep(61 * time.Minute)
		c.Check(slices.Equal(placement.Emptied(c.Meta.Roster()), stores[:1]), "after an hour %v are marked", placement.Emptied(c.Meta.Roster()))
		c.Must(c.Disks["store-1"].Mount(c.Processes["gateway-1"]).Remove("WITNESS.emptied"))
		c.Until("the end of the mark", time.Minute, func() bool { return placement.Emptied(c.Meta.Roster()) == nil && c.Healthy() })
	})
}
