package meta_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

var (
	allMetas   = []string{"meta-1", "meta-2", "meta-3"}
	allStores  = []string{"store-1", "store-2", "store-3"}
	replicated = rig.Shape{Metas: 3, Replicas: 3, Shards: 2}
)

// witnessWindow is long enough for every store of a small cluster to hear of a change.
const witnessWindow = 2 * time.Second

type folders map[string]rig.Folder

func backUp(c *rig.Cluster, names []string) folders {
	backup := folders{}
	for _, name := range names {
		backup[name] = c.Copy(name)
	}
	return backup
}

// restart starts some nodes on a backup, and returns the folders that they had.
func restart(c *rig.Cluster, names []string, backup folders) folders {
	for _, name := range names {
		c.CutPower(name)
	}
	had := backUp(c, names)
	for _, name := range names {
		c.Restore(name, backup[name])
		c.Start(name)
	}
	return had
}

type identities map[string]*sim.Disk

func backUpIdentities(c *rig.Cluster, names []string) identities {
	backup := identities{}
	for _, name := range names {
		backup[name] = c.IdentityDisk(name).Clone()
	}
	return backup
}

// machines is a backup of whole machines, after which only the stores can tell that the metadata is old.
type machines struct {
	folders
	identities
}

func backUpMachines(c *rig.Cluster, names []string) machines {
	return machines{backUp(c, names), backUpIdentities(c, names)}
}

// restartMachines is restart for whole machines. The gateway knows no better either.
func restartMachines(c *rig.Cluster, names []string, backup machines) machines {
	c.GatewayForgets = true
	for _, name := range names {
		c.CutPower(name)
	}
	had := backUpMachines(c, names)
	for _, name := range names {
		c.Restore(name, backup.folders[name])
		c.RestoreIdentity(name, backup.identities[name])
		c.Start(name)
	}
	return had
}

func status(c *rig.Cluster) inspect.Status { return c.Inspector.Status(context.Background()) }

func says(c *rig.Cluster, text string) func() bool {
	return func() bool {
		return slices.ContainsFunc(status(c).Problems, func(p inspect.Problem) bool { return strings.Contains(p.What, text) })
	}
}

func TestGoingOnFromOldMetadataTakesTheOperatorsWord(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Append("default/old", []byte("old")))
		c.Must(c.Operator().AcceptLoss(ctx)) // Said too early, it counts for nothing.
		backup := backUp(c, allMetas)
		c.Sleep(time.Minute)
		lost := c.NameIn(1)
		c.Must(c.Append(lost, []byte("lost")))
		lostID := c.Stat(lost).File

		// The gateway runs on, with its leases and an open slab that the backup knows nothing of.
		newest := restart(c, allMetas, backup)
		c.Until("the status to say so", 5*time.Second, func() bool { return status(c).OutdatedGroups == 3 })
		c.Must(c.Operator().AcceptLoss(ctx))
		c.Until("a write", 10*time.Second, func() bool { return c.Append(c.NameIn(2), []byte("new")) == nil })
		_, err := c.Files.Stat(ctx, lost)
		c.Check(errors.Is(err, files.ErrNotFound), "the lost file: %v", err)
		c.Must(c.Append(lost, []byte("again")))
		c.Check(c.Stat(lost).File > lostID, "an id was used twice")

		c.Until("what was lost to be reclaimed", 10*time.Minute, func() bool {
			found, err := c.Inspector.Fsck(ctx)
			return err == nil && found == inspect.Fsck{Files: 3, DeadBytes: found.DeadBytes} && c.Healthy()
		})
		c.Sleep(2 * time.Minute)
		for name, want := range map[string]string{"default/old": "old", c.NameIn(2): "new", lost: "again"} {
			c.Check(string(c.Read(name)) == want, "%s is not %q", name, want)
		}

		// What used to be the right folders would now forget acknowledged writes.
		restart(c, allMetas, newest)
		c.Until("the status to say so", 5*time.Second, says(c, "an old copy"))
	})
}

// With old identities and empty stores, nobody is left to object, and the old metadata overtakes the right one.
func TestAStoreKeepsItsCopiesFromMetadataThatStartedWithoutIt(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		backup := backUpMachines(c, allMetas)
		c.Must(c.Append("default/kept", []byte("kept")))
		c.Sleep(2 * time.Minute)
		intact := backUp(c, allStores)
		for _, name := range allStores {
			c.CutPower(name)
			c.Wipe(name)
			c.Start(name)
		}
		right := restartMachines(c, allMetas, backup)
		for range 20 {
			c.Sleep(15 * time.Second)
			_ = c.Append("default/other", []byte("other"))
		}
		c.Check(len(c.Read("default/other")) > 0, "the old metadata did not run")

		restart(c, allStores, intact)
		before := map[string][]string{}
		for _, name := range allStores {
			before[name] = c.Copies(name)
		}
		refuses := func(name string) bool {
			_, err := c.Inspector.Stores.InventoryDigest(context.Background(), name, 1)
			return err != nil
		}
		c.Until("the status to say so", 5*time.Second, func() bool { return status(c).OutdatedGroups == 3 })
		c.Check(says(c, "an old copy")(), "the status says %q", status(c).Problems)
		c.Check(slices.ContainsFunc(allStores, refuses), "no store has withdrawn")
		for _, n := range status(c).Nodes {
			c.Check(n.Role != "store" || (n.Disk == "foreign") == refuses(n.Name), "the status shows the disk of %s as %q", n.Name, n.Disk)
		}
		c.Check(c.Append("default/other", []byte("other")) != nil, "an append was taken")
		c.Check(c.Write(catalog.Verb_VERB_PUT, "default/empty", 0, nil) != nil, "a write was taken")
		c.Sleep(10 * time.Minute)
		for name, had := range before {
			c.Check(len(had) > 0 && slices.Equal(c.Copies(name), had), "%s had %v, and has %v", name, had, c.Copies(name))
		}

		restartMachines(c, allMetas, right)
		c.Until("the store to serve again", 5*time.Second, func() bool { return !slices.ContainsFunc(allStores, refuses) })
		c.Check(string(c.Read("default/kept")) == "kept", "the file is damaged")
	})
}

func TestAStoreTakesNoOrderFromAnotherTimeline(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, slab := context.Background(), c.PlantSlabs(1, allStores...)[0]
		held, stores := slab.Copies[0], c.Inspector.Stores
		stores.Timeline = func(uint32) uint64 { return c.Timeline(slab.Id) + 2 }
		cutOff := inventory.Shape(&catalog.Slab{Id: slab.Id}, held)
		for _, err := range []error{
			stores.Delete(ctx, held.Store, []*store.CopyID{cutOff.Id}),
			stores.Seal(ctx, held.Store, cutOff),
			stores.Fetch(ctx, held.Store, &store.FetchRequest{Id: cutOff.Id, Shape: cutOff.Shape, Sources: []*store.Source{{Address: "store-2", Copy: 1}}}),
		} {
			c.Check(errors.Is(err, store.ErrOtherTimeline), "the store answered: %v", err)
		}
		c.Must(stores.Verify(ctx, held.Store, inventory.Shape(slab, held)))
	})
}

func TestBothAFailoverAndARestartWaitForMostOfThePanel(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		c.Must(c.Append("default/file", []byte("bytes")))
		c.CutPower("store-3")
		for _, name := range allMetas {
			c.CutPower("store-2")
			c.CutPower(name)
			wantRefusal(c, "default/file")
			c.Check(says(c, tooFewStores)() && !slices.ContainsFunc(status(c).Nodes, func(n inspect.NodeStatus) bool { return n.Leads > 0 }), "%+v", status(c))
			c.Start("store-2")
			c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")
			c.Start(name)
			c.Sleep(5 * time.Second)
		}
		c.CutPower("store-2")
		restart(c, allMetas, backUp(c, allMetas))
		c.Until("the status to say so", 10*time.Second, says(c, "no majority of the stores answers"))
		c.Start("store-2")
		c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")
	})
}

// The stores that know of the change are down when the old folders start, and the others were down when it was made.
func TestHalfOfTheStoresCannotVouchForOldMetadata(t *testing.T) {
	t.Parallel()
	rig.Play(t, sixStores, func(c *rig.Cluster) {
		backup := backUpMachines(c, allMetas)
		forEachNode(laterStores, c.CutPower)
		c.Must(c.Append("default/later", []byte("later")))
		c.Sleep(2 * witnessWindow)
		forEachNode(allStores, c.CutPower)
		newest := restartMachines(c, allMetas, backup)
		forEachNode(laterStores, c.Start)
		c.Sleep(time.Minute)
		c.Check(says(c, tooFewStores)(), "the status says %q", status(c).Problems)
		c.Start("store-1")
		c.Until("the status to say so", 10*time.Second, says(c, "an old copy"))

		forEachNode(allStores[1:], c.Start)
		restartMachines(c, allMetas, newest)
		c.Check(string(c.Read("default/later")) == "later", "the file is damaged")
	})
}

func TestEmptyFoldersAreNamedAndNeverRecoveredFrom(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		for _, name := range allMetas {
			c.CutPower(name)
			c.Wipe(name)
			c.Start(name)
		}
		c.Until("the status to say so", 5*time.Second, says(c, "folders are empty"))
		c.Check(errors.Is(c.Operator().AcceptLoss(context.Background()), members.ErrRefused), "empty folders were accepted")

		// With the stores down, nobody can say that a second founding is not the first.
		for _, name := range slices.Concat(allStores, allMetas) {
			c.CutPower(name)
		}
		for _, name := range allMetas {
			c.Wipe(name)
			delete(c.Processes, name) // It takes itself for a founder again.
			c.Start(name)
		}
		c.Until("the status to say so", 10*time.Second, says(c, "no majority of the stores answers"))
		c.Check(errors.Is(c.Operator().AcceptLoss(context.Background()), members.ErrRefused), "a second founding was accepted")
	})
}

func TestStoppingAStoreWithAWrongFolderLetsTheClusterGoOn(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		everyone := slices.Concat(allMetas, allStores, []string{"store-4"})
		backup := backUpMachines(c, everyone)
		c.Must(c.Append("default/later", []byte("later")))
		c.Sleep(time.Minute)
		ahead := restartMachines(c, everyone, backup)
		c.Until("a write", 10*time.Second, func() bool { return c.Write(catalog.Verb_VERB_PUT, "default/empty", 0, nil) == nil })

		restartMachines(c, []string{"store-4"}, ahead)
		c.Until("the groups to stop", 10*time.Second, func() bool { return status(c).OutdatedGroups == 2 })
		c.CutPower("store-4")
		c.Until("a write", 20*time.Second, func() bool { return c.Write(catalog.Verb_VERB_PUT, "default/empty", 0, nil) == nil })
	})
}
