package meta_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/rig"
)

// wantStandstillUntil sees that a cluster on old folders says so and answers nothing, and then puts the right ones back.
func wantStandstillUntil(c *rig.Cluster, right folders, name, want string) {
	c.Until("the status to say so", 20*time.Second, says(c, "an old copy"))
	_, err := c.Files.Stat(context.Background(), name)
	c.Check(err != nil && !errors.Is(err, files.ErrNotFound), "old metadata answers: %v", err)
	c.Check(c.Append("default/meanwhile", []byte("x")) != nil, "old metadata took a write")
	restart(c, slices.Sorted(maps.Keys(right)), right)
	c.Until("health", time.Minute, c.Healthy)
	c.Check(string(c.Read(name)) == want, "%s is damaged", name)
}

func TestOldFoldersStopThoughNoStoreRemembersTheLaterWrites(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		c.GatewayForgets = true
		c.Must(c.Append("default/log", []byte("old")))
		c.Sleep(witnessWindow)
		forgetfulStores(c)
		backup := backUp(c, allMetas)
		c.Must(c.Append("default/log", []byte(" saved")))
		c.Sleep(2 * witnessWindow)
		right := restart(c, allMetas, backup)
		c.Carry = nil
		wantStandstillUntil(c, right, "default/log", "old saved")
	})
}

func TestOldFoldersStopThoughMostStoresAreAsOldAndTheRestAreDown(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 5}, func(c *rig.Cluster) {
		c.GatewayForgets = true
		old := slices.Concat(allMetas, allStores)
		c.Must(c.Append("default/log", []byte("old")))
		backup := backUp(c, old)
		c.Must(c.Append("default/log", []byte(" saved")))
		c.Sleep(10 * time.Second)
		c.CutPower("store-4")
		c.CutPower("store-5")
		right := restart(c, old, backup)
		c.Until("the status to say so", 20*time.Second, says(c, "the identity of meta-"))
		c.Start("store-4")
		c.Start("store-5")
		wantStandstillUntil(c, right, "default/log", "old saved")
	})
}

func TestTwoOldFoldersCatchUpUnlessTheThirdLags(t *testing.T) {
	t.Parallel()
	for _, lags := range []bool{false, true} {
		t.Run(fmt.Sprint("lags=", lags), func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				c.Must(c.Append("default/log", []byte("old")))
				c.GatewayForgets = true
				if lags {
					c.Isolate("meta-3")
					c.Sleep(5 * time.Second)
				}
				backup := backUp(c, allMetas[:2])
				c.Must(c.Append("default/log", []byte(" sa"))) // The marks and the tails would bring a single write back.
				c.Must(c.Append("default/log", []byte("ved")))
				c.Sleep(20 * time.Millisecond)
				right := restart(c, allMetas[:2], backup)
				if c.Heal(); lags {
					wantStandstillUntil(c, right, "default/log", "old saved")
				}
				c.Until("health", time.Minute, c.Healthy)
				c.Check(string(c.Read("default/log")) == "old saved", "the file is damaged")
			})
		})
	}
}

func TestRecoverOverridesTheMarks(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("old")))
		backup := backUp(c, allMetas)
		c.Must(c.Append("default/log", []byte(" lost")))
		c.Must(c.Append("default/log", []byte(" too"))) // The marks would bring a single write back.
		c.Sleep(time.Second)                            // So would that of a replica that still lacks the second.
		restart(c, allMetas, backup)
		c.Until("the status to say so", 20*time.Second, func() bool { return status(c).OutdatedGroups == 3 })
		c.Must(c.Operator().AcceptLoss(context.Background()))
		c.Until("health", time.Minute, c.Healthy)
		restart(c, allMetas, backUp(c, allMetas))
		c.Until("health after another restart", time.Minute, c.Healthy)
		c.Check(string(c.Read("default/log")) == "old", "the file is damaged")
	})
}

func TestMarksThatAreOldOrDamagedStopNoCurrentFolder(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		identities := backUpIdentities(c, allMetas)
		c.Must(c.Append("default/log", []byte("saved")))
		for _, name := range allMetas {
			c.CutPower(name)
		}
		c.RestoreIdentity("meta-1", identities["meta-1"])
		c.Check(c.IdentityDisk("meta-2").Rot("marks.0") && c.IdentityDisk("meta-2").Rot("marks.1"), "there are no marks")
		for _, name := range allMetas {
			c.Start(name)
		}
		c.Until("health", time.Minute, c.Healthy)
		c.Check(string(c.Read("default/log")) == "saved", "the file is damaged")
	})
}
