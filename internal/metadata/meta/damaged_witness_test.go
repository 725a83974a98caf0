package meta_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// In each story one flipped bit on store-1 is the only difference from the control. The meta nodes' identities go back too.
func TestAStoreWithADamagedWitnessFileVouchesForNothing(t *testing.T) {
	t.Parallel()
	ctx, shape := context.Background(), rig.Shape{Metas: 3, Replicas: 3}
	for _, rot := range []bool{false, true} {
		// Only one store of three has missed the change.
		t.Run(fmt.Sprint("answers/damaged=", rot), func(t *testing.T) {
			rig.Play(t, shape, func(c *rig.Cluster) {
				c.Must(c.Append("default/draft", []byte("kept")))
				c.Sleep(2 * time.Minute)
				backup := backUpMachines(c, allMetas)
				c.CutPower("store-2")
				c.Must(c.Write(catalog.Verb_VERB_PUT, "default/later", 0, nil))
				c.Sleep(10 * time.Second)
				c.CutPower("store-1")
				c.CutPower("store-3")
				c.Check(!rot || c.Disks["store-1"].Rot(store.WitnessFile), "there is no such file")
				restartMachines(c, allMetas, backup)
				c.Start("store-1")
				c.Start("store-2")
				c.Sleep(time.Minute)
				if _, err := c.Files.Stat(ctx, "default/later"); errors.Is(err, files.ErrNotFound) {
					t.Error("old metadata runs, and says that an acknowledged file does not exist")
				}
			})
		})
		// All stores are up when the old folders start, but one has missed the change and one has gone back.
		t.Run(fmt.Sprint("deletes/damaged=", rot), func(t *testing.T) {
			rig.Play(t, shape, func(c *rig.Cluster) {
				const name = "default/reprieved"
				c.Must(c.Repacker.Pause(ctx))
				_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_PUT, Name: name, Body: bytes.NewReader([]byte("kept")), Length: 4, Expiry: &entry.Expiry{Ttl: int64(5 * time.Minute)}})
				c.Must(err)
				c.Sleep(time.Minute)
				backup := backUpMachines(c, allMetas)
				c.CutPower("store-2")
				third := c.Copy("store-3")
				_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: entry.Permanent()})
				c.Must(err)
				c.Sleep(10 * time.Second)
				c.CutPower("store-1")
				c.CutPower("store-3")
				c.Restore("store-3", third)
				c.Check(!rot || c.Disks["store-1"].Rot(store.WitnessFile), "there is no such file")
				right := restartMachines(c, allMetas, backup)
				c.Start("store-1")
				c.Sleep(time.Second)
				c.Start("store-2")
				c.Start("store-3")
				c.Sleep(8 * time.Minute)
				healthy := c.Healthy()

				restartMachines(c, allMetas, right)
				c.Sleep(time.Minute)
				if status(c).OutdatedGroups > 0 {
					t.Log("the right folders are refused, and need quarry recover")
					c.Must(c.Operator().AcceptLoss(ctx))
					c.Sleep(time.Minute)
				}
				found, err := c.Inspector.Fsck(ctx)
				c.Must(err)
				if found.MissingChunks > 0 {
					t.Errorf("a permanent file has lost all its copies (healthy on the backup: %v): %+v", healthy, found)
				}
			})
		})
	}
}

func TestAStoreThatHasLostBothRecordsCountsAsAbsent(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		c.Must(c.Append("default/draft", []byte("kept")))
		backup := backUpMachines(c, allMetas)
		c.CutPower("store-2")
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/later", 0, nil))
		c.Sleep(10 * time.Second)
		c.CutPower("store-1")
		c.CutPower("store-3")
		c.Check(c.Disks["store-1"].Rot(store.WitnessFile) && c.Disks["store-1"].Rot(store.WitnessFile+".copy"), "there are no such files")
		right := restartMachines(c, allMetas, backup)
		c.Start("store-1")
		c.Start("store-2")
		c.Sleep(10 * time.Second)
		c.Check(says(c, "no majority of the stores answers")(), "the status says %q", status(c).Problems)

		c.Start("store-3")
		restartMachines(c, allMetas, right)
		c.Until("health", time.Minute, c.Healthy)
		c.CutPower("store-3")
		restart(c, allMetas, backUp(c, allMetas))
		c.Check(string(c.Read("default/draft")) == "kept", "the store does not count again")
	})
}
