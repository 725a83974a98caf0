package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/node"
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

// mustNotStartUnmounted tries twice, as a supervisor would, and then takes the way out that the refusal names.
func mustNotStartUnmounted(c *rig.Cluster, store string) {
	w, process := c.Assembled(store).World, c.Processes["gateway-1"]
	w.Runtime, w.RosterCacheDir, w.DataMount = process, c.IdentityDisk(store).Mount(process), "/"
	for range 2 {
		_, err := node.NewStore(w, c.Disks[store].Mount(process))
		c.Check(errors.Is(err, node.ErrNotMounted) && strings.Contains(err.Error(), `delete the file "started"`), "the start ended with %v", err)
	}
	c.Must(w.RosterCacheDir.Remove("started"))
	c.Mounts[store] = "/"
}

// Of five stores that lose their folders, the first lacks its mount until the operator lets it run without, the second never had one, and the others have new disks.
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
				}
				if wiped && name == "store-1" {
					mustNotStartUnmounted(c, name)
				}
				c.Start(name)
			}
			c.Sleep(20 * time.Second)
		}
		c.Check(askedAboutFolders(c) == nil, "at first the status asks about %v", askedAboutFolders(c))
		c.Sleep(61 * time.Minute)
		c.Check(slices.Equal(askedAboutFolders(c), stores), "after an hour the status asks about %v", askedAboutFolders(c))
		confirm := func(name string) { c.Must(c.Disks[name].Mount(c.Processes["gateway-1"]).Remove("WITNESS.emptied")) }
		for _, name := range stores[2:] {
			confirm(name)
		}
		c.Sleep(time.Minute)
		c.Check(slices.Equal(placement.Emptied(c.Meta.Roster()), stores[:2]), "in the end %v are marked", placement.Emptied(c.Meta.Roster()))
		confirm("store-1")
		confirm("store-2")
		c.Until("the end of the mark", time.Minute, func() bool { return placement.Emptied(c.Meta.Roster()) == nil && c.Healthy() })
	})
}

// Each store runs in a container, whose volume is mounted whether or not the host has mounted the disk behind it.
func TestOldFilesOutliveAnHourOnEmptyVolumes(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	playWithMounts(t, rig.Shape{Stores: 6, Lasts: 2 * time.Hour}, func(m mounts) {
		m.Mounts = map[string]string{"store-1": "/data", "store-2": "/data", "store-3": "/data"}
		for _, name := range []string{"store-1", "store-2", "store-3"} {
			m.CutPower(name)
			m.Start(name)
		}
		m.Sleep(10 * time.Second)
		m.unmountUpTo(3)
		m.Sleep(61 * time.Minute)
		m.goCold()
		m.repack("store-6")
		m.Sleep(2 * time.Minute)
	})
}

func TestOldFilesOutliveDisksThatWentMissingHoursApart(t *testing.T) {
	t.Parallel()
	playWithMounts(t, rig.Shape{Stores: 6, Lasts: 4 * time.Hour}, func(m mounts) {
		for last := 2; last <= 4; last += 2 {
			m.unmountUpTo(last)
			m.Sleep(61 * time.Minute)
		}
		m.goCold()
		m.repack("store-6")
		m.Sleep(2 * time.Minute)
	})
}

// All stores start on copies of their folders, one of which is too recent to be noticed. The file is repacked or rescued onto those.
func TestTheRunbookSavesFilesFromStoresThatRanOnBackups(t *testing.T) {
	t.Parallel()
	for _, shardStops := range []bool{false, true} {
		t.Run(fmt.Sprint("shard stops: ", shardStops), func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
				c.Must(c.Repacker.Pause(context.Background()))
				file, folders := c.NameIn(1), map[string]rig.Folder{"store-2": c.Copy("store-2"), "store-3": c.Copy("store-3")}
				content := stageInSecondShard(c, file)
				folders["store-1"] = c.Copy("store-1")
				if shardStops {
					stopSecondShard(c)
				} else {
					c.Must(c.Repacker.Resume(context.Background()))
				}
				for _, mended := range []bool{false, true} {
					for _, store := range []string{"store-1", "store-2", "store-3"} {
						c.CutPower(store)
						other := folders[store]
						folders[store] = c.Copy(store)
						left := c.Disks[store]
						if c.Restore(store, other); mended {
							bringSlabsAlong(c, left, store)
						}
						c.Start(store)
					}
					c.Sleep(4 * time.Minute)
				}
				c.Check(bytes.Equal(c.Read(file), content), "the file is wrong")
			})
		})
	}
}
