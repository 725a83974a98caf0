package repair_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/test/rig"
)

func (m mounts) removeWithin(span time.Duration, store string) {
	m.Must(m.Operator().Drain(context.Background(), store))
	m.Until("the removal of "+store, span, func() bool { return m.Operator().Remove(context.Background(), store) == nil })
}

func (m mounts) awaitDrained(store string) {
	m.Until("the drain of "+store, 3*time.Minute, func() bool {
		list, _ := m.Operator().List(context.Background())
		return slices.ContainsFunc(list.Nodes, func(n members.Member) bool { return n.Name == store && n.State == members.Drained })
	})
}

// mustNotRemove demands a refusal that gives its reason, and both ways out.
func (m mounts) mustNotRemove(store, reason string) {
	err := m.Operator().Remove(context.Background(), store)
	m.Check(errors.Is(err, members.ErrRefused), "the removal ended with %v", err)
	for _, words := range []string{reason, "try again", "quarry node remove " + store + " --accept-loss"} {
		m.Check(strings.Contains(err.Error(), words), "the refusal lacks %q: %v", words, err)
	}
}

// One store has its disk, but is away while the old file's slab is compacted. The new store restarts meanwhile.
func TestANewStoreAnchorsNothingWhileThreeOthersAreEmptied(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		const old, other = "default/old", "default/other"
		content := noise(10_000)
		mounts{Cluster: c}.pack(old, content)
		mounts{Cluster: c}.pack(other, noise(200_000))
		m := unmountInTurn(c, 3)
		c.CutPower("store-4")
		c.AddStore("store-5", "rack-5")
		c.Sleep(5 * time.Second)
		c.CutPower("store-5")
		c.Start("store-5")
		c.Must(c.Write(catalog.Verb_VERB_DELETE, other, 0, nil))
		c.Sleep(4 * time.Minute)
		c.CutPower("store-5")
		c.Wipe("store-5")
		m.mountUpTo(3)
		c.Start("store-4")
		c.Start("store-5")
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(old), content), "the file has changed")
		// The new store's real disk is empty, which it cannot tell from another wrong folder.
		c.Check(slices.Equal(placement.Emptied(c.Meta.Roster()), []string{"store-5"}), "%v are distrusted", placement.Emptied(c.Meta.Roster()))
		m.vouchFor("store-5")
		c.Sleep(20 * time.Second)
		c.Check(placement.Emptied(c.Meta.Roster()) == nil, "the real disks of %v are distrusted", placement.Emptied(c.Meta.Roster()))
	})
}

func TestNewStoresAreTrustedAtOnceBesideTwoEmptiedOnes(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 3, Shards: 1}, func(c *rig.Cluster) {
		unmountInTurn(c, 2)
		added := []string{"store-4", "store-5", "store-6", "store-7"}
		for _, name := range added {
			c.Runtime.Go(func() { c.AddStore(name, name) })
		}
		c.Sleep(5 * time.Second)
		emptied := placement.Emptied(c.Meta.Roster())
		c.Check(c.Healthy() && slices.Equal(emptied, []string{"store-1", "store-2"}), "%v are emptied", emptied)
	})
}

func TestTheLastTrustedStoreCanBeReplaced(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		m := unmountInTurn(c, 3)
		m.pack("default/old", noise(1000))
		c.AddStore("store-5", "store-4")
		c.Sleep(10 * time.Second)
		c.CutPower("store-5")
		c.Start("store-5")
		c.Sleep(10 * time.Second)
		c.Check(c.Meta.Roster().Node("store-5").Emptied, "the new store is trusted before the drain")
		c.Must(c.Operator().Drain(context.Background(), "store-4"))
		c.Sleep(3 * time.Minute)
		c.Check(len(askedAboutFolders(c)) == 4, "the status asks about the folders of %v", askedAboutFolders(c))
		m.mustNotRemove("store-4", "store-1, store-2, store-3, store-5")
		m.vouchFor("store-5")
		m.vouchFor("store-1")
		m.removeWithin(3*time.Minute, "store-4")
	})
}

// All disks have really been replaced, and then one of the stores is lost for good.
func TestALostStoreAmongEmptiedOnesIsRemovedOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 3, Shards: 1}, func(c *rig.Cluster) {
		const name = "default/old"
		ctx, content := context.Background(), noise(1000)
		mounts{Cluster: c}.pack(name, content)
		m := unmountInTurn(c, 3)
		c.CutPower("store-3")
		c.AddStore("store-4", "store-3")
		c.Sleep(10 * time.Second)
		c.Must(c.Operator().Drain(ctx, "store-3"))
		c.Until("a refusal that names the way out", 3*time.Minute, func() bool {
			err := c.Operator().Remove(ctx, "store-3")
			return errors.Is(err, members.ErrRefused) && strings.Contains(err.Error(), "WITNESS.emptied")
		})
		m.vouchFor("store-4")
		m.removeWithin(time.Minute, "store-3")
		c.Check(bytes.Equal(c.Read(name), content), "the file has changed")
	})
}

// bringSlabsAlong copies the slabs that a stopped store lacks from a folder that it has run on, as the runbook says.
func bringSlabsAlong(c *rig.Cluster, wrong *sim.Disk, store string) {
	from, to := wrong.Mount(c.Processes["gateway-1"]), c.Disks[store].Mount(c.Processes["gateway-1"])
	has := c.Disks[store].Names()
	for _, name := range wrong.Names() {
		if slab := strings.Replace(name, ".padded", ".slab", 1); strings.HasSuffix(slab, ".slab") && !slices.Contains(has, slab) {
			content, err := disk.ReadFile(from, name)
			c.Must(errors.Join(err, disk.Replace(to, name, content)))
		}
	}
}

func TestOldFilesOutliveADrainOntoANewStoreWithoutItsDisk(t *testing.T) {
	t.Parallel()
	drainOntoMissingDisks(t, 3, false)
}

func TestTheRunbookSavesFilesFromThreeNewStoresWithoutTheirDisks(t *testing.T) {
	t.Parallel()
	drainOntoMissingDisks(t, 0, true)
}

// The disks of the new stores are missing from their first start, and are mounted in the end.
func drainOntoMissingDisks(t *testing.T, emptied int, copiesSlabs bool) {
	rig.Play(t, rig.Shape{Stores: max(3, emptied+1), Shards: 1}, func(c *rig.Cluster) {
		const name = "default/old"
		ctx, content, old := context.Background(), noise(1000), c.Meta.Roster().WithRole(config.Store)[emptied:]
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Append(name, content))
		m := unmountInTurn(c, emptied)
		c.Must(c.Repacker.File(ctx, c.Stat(name)))
		for _, store := range old {
			c.AddStore("new-"+store.Name, store.Rack)
			c.Sleep(10 * time.Second)
			c.Must(c.Operator().Drain(ctx, store.Name))
		}
		c.Sleep(5 * time.Minute)
		for _, store := range old {
			c.CutPower("new-" + store.Name)
			wrong := c.Disks["new-"+store.Name]
			if c.Wipe("new-" + store.Name); copiesSlabs {
				bringSlabsAlong(c, wrong, "new-"+store.Name)
			}
			c.Start("new-" + store.Name)
		}
		m.mountUpTo(emptied)
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(name), content), "the file has changed")
	})
}

// The refusal asks for all missing disks. The operator mounts one, whose store has no copy of the file.
func TestOldFilesOutliveARemovalWithOneDiskBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 5, Shards: 1}, func(c *rig.Cluster) {
		const name = "default/old"
		ctx, content := context.Background(), noise(1000)
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Append(name, content))
		m := unmountInTurn(c, 4)
		c.Must(c.Repacker.File(ctx, c.Stat(name))) // Of the real disks, only that of store-5 has it now.
		c.Sleep(2 * time.Minute)
		m.unmountUpTo(5)
		c.Sleep(time.Minute)
		c.Must(c.Operator().Drain(ctx, "store-5"))
		c.Sleep(2 * time.Minute)
		other := slices.DeleteFunc([]string{"store-1", "store-2", "store-3", "store-4"}, func(store string) bool { return slices.Contains(c.Stores(name), store) })[0]
		c.CutPower(other)
		c.Restore(other, m.hidden[other])
		c.Start(other)
		m.unmounted[other] = false
		c.Sleep(time.Minute)
		c.CutPower("store-5")
		c.Sleep(30 * time.Second) // The removal is refused until the roster has it as down.
		if c.Operator().Remove(ctx, "store-5") == nil {
			m.mountUpTo(4)
		} else {
			m.mountUpTo(5)
		}
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(name), content), "the file has changed")
	})
}

func TestANewStoreThatIsStillMarkedDistrustsItsNextEmptyFolder(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 3, Shards: 1}, func(c *rig.Cluster) {
		m := unmountInTurn(c, 3)
		c.AddStore("store-4", "rack-4")
		c.Sleep(10 * time.Second)
		for _, name := range []string{"store-1", "store-2", "store-3"} {
			m.vouchFor(name)
		}
		c.Sleep(20 * time.Second)
		c.CutPower("store-4")
		c.Wipe("store-4")
		for range 2 {
			c.Start("store-4")
			c.Sleep(20 * time.Second)
			emptied := placement.Emptied(c.Meta.Roster())
			c.Check(slices.Equal(emptied, []string{"store-4"}), "%v are emptied", emptied)
			c.CutPower("store-4")
		}
	})
}

func TestAnEmptiedAnchorIsNotRemovedBesideATrustedStoreThatHasNothing(t *testing.T) {
	for _, fate := range []string{"stays down", "returns"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 5, Shards: 1}, func(c *rig.Cluster) {
				const name = "default/old"
				ctx, content := context.Background(), noise(1000)
				c.CutPower("store-5")
				c.Sleep(10 * time.Second)
				c.Must(c.Repacker.Pause(ctx))
				c.Must(c.Append(name, content))
				m := mounts{c, map[string]rig.Folder{}, map[string]bool{}}
				unmount := func(stores int) { c.Sleep(2 * time.Minute); m.unmountUpTo(stores) }
				for stores := range 3 {
					unmount(stores + 1)
				}
				c.Sleep(2 * time.Minute)
				c.Must(c.Repacker.File(ctx, c.Stat(name))) // Of the real disks, only that of store-4 has it now.
				unmount(4)
				c.Sleep(time.Minute)
				c.Must(c.Operator().Drain(ctx, "store-4"))
				c.Sleep(2 * time.Minute)
				if fate == "returns" {
					c.Start("store-5")
				} else {
					c.CutPower("store-4")
				}
				c.Sleep(10 * time.Second)
				err := c.Operator().Remove(ctx, "store-4")
				c.Check(errors.Is(err, members.ErrAllEmptied), "the removal ended with %v", err)
				m.mountUpTo(4)
				c.Sleep(time.Minute)
				c.Check(bytes.Equal(c.Read(name), content), "the file has changed")
			})
		})
	}
}
