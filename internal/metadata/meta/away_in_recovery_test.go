package meta_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/rig"
)

// restartWithALaggard has meta-5 miss a recovery on the same backup as the others. After a power cut it starts, and meta-1 does not.
func restartWithALaggard(c *rig.Cluster) {
	metas := metasOf(5)
	c.Must(c.Repacker.Pause(context.Background()))
	backup := backUpMachines(c, metas)
	writeToEachShard(c, "lost", 1)
	restartMachines(c, metas, backup)
	c.CutPower("meta-5")
	acceptLoss(c)
	writeToEachShard(c, "new", 1)
	forEachNode(metas[:4], c.CutPower)
	forEachNode(metas[1:], c.Start)
}

var fiveReplicas = rig.Shape{Metas: 5, Replicas: 5, Shards: replicated.Shards}

func TestFourOfFiveRestartThoughOneLagsBehindARecovery(t *testing.T) {
	t.Parallel()
	rig.Play(t, fiveReplicas, func(c *rig.Cluster) {
		restartWithALaggard(c)
		writeToEachShard(c, "er", 1)
		c.Start("meta-1")
		checkEachLeads(c, metasOf(5), []byte("newer"))
	})
}

// The laggard drops its replicas while too few are up to send it a snapshot, and then the power fails again.
func TestFourOfFiveRestartTwiceThoughOneLagsBehindARecovery(t *testing.T) {
	t.Parallel()
	rig.Play(t, fiveReplicas, func(c *rig.Cluster) {
		restartWithALaggard(c)
		c.CutPower("meta-2")
		c.Sleep(time.Minute)
		forEachNode(metasOf(5)[2:], c.CutPower)
		forEachNode(metasOf(5)[1:], c.Start)
		c.Sleep(time.Minute)
		writeToEachShard(c, "er", 1)
	})
}

func TestAllFiveRestartThoughOneLagsBehindARecovery(t *testing.T) {
	t.Parallel()
	rig.Play(t, fiveReplicas, func(c *rig.Cluster) {
		restartWithALaggard(c)
		c.Sleep(time.Minute)
		c.Start("meta-1")
		checkEachLeads(c, metasOf(5), []byte("new"))
	})
}

// Some nodes take part in a recovery, and with meta-1 and meta-2 at most they acknowledge a write. Then they get folders from
// before the recovery, with higher terms, and identities that remember nothing since. All but meta-1 start.
func TestFoldersFromBeforeARecoveryCountAsOldDisks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		old, missWrite []string
		serves         bool
	}{
		"one is tolerated":   {old: []string{"meta-5"}, missWrite: []string{"meta-3", "meta-4"}, serves: true},
		"two stop the group": {old: []string{"meta-4", "meta-5"}, missWrite: []string{"meta-2", "meta-3"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, fiveReplicas, func(c *rig.Cluster) {
				metas := metasOf(5)
				c.Must(c.Repacker.Pause(context.Background()))
				backup := backUpMachines(c, metas)
				for range 4 {
					restart(c, metas, backUp(c, metas))
					c.Until("health", time.Minute, c.Healthy)
				}
				writeToEachShard(c, "lost", 10)
				givenUp := backUpMachines(c, test.old)
				restartMachines(c, metas, backup)
				acceptLoss(c)
				c.Until("health", time.Minute, c.Healthy)
				c.Sleep(witnessWindow)
				forEachNode(test.missWrite, c.CutPower)
				writeToEachShard(c, "new", 1)

				c.CutPower("meta-1")
				restart(c, metas[1:], backUp(c, metas[1:]))
				restartMachines(c, test.old, givenUp)
				c.Sleep(time.Minute)
				for shard := range uint32(replicated.Shards) {
					_, err := c.Files.Stat(context.Background(), c.NameIn(shard+1))
					c.Check((err == nil) == test.serves && !errors.Is(err, files.ErrNotFound), "shard %d answers %v", shard+1, err)
				}
				c.Start("meta-1")
				checkEachLeads(c, metas, []byte("new"))
			})
		})
	}
}

// recoverWithoutMeta4 recovers the groups that can do without that node, from a backup since which they have grown. Then it starts on its newest folder.
func recoverWithoutMeta4(c *rig.Cluster) {
	restored := []string{"meta-1", "meta-2", "meta-3", "meta-5"}
	c.Must(c.Repacker.Pause(context.Background()))
	c.Until("health", time.Minute, c.Healthy)
	c.Sleep(time.Minute)
	backup := backUpMachines(c, restored)
	resizeGroups(5)(c)
	for shard := range uint32(spreadShards.Shards) {
		c.Must(c.Append(c.NameIn(shard+1), []byte("lost")))
	}
	c.Sleep(witnessWindow)
	c.CutPower("meta-4")
	restartMachines(c, restored, backup)
	tryToRecover(c)
	c.Start("meta-4")
}

func tryToRecover(c *rig.Cluster) {
	c.Sleep(30 * time.Second)
	c.Must(c.Operator().AcceptLoss(context.Background()))
	c.Sleep(30 * time.Second)
}

var spreadShards = rig.Shape{Metas: 5, Replicas: 3, Shards: 8}

func TestARecoveryIsFinishedWithTheNodeThatWasAway(t *testing.T) {
	t.Parallel()
	rig.Play(t, spreadShards, func(c *rig.Cluster) {
		recoverWithoutMeta4(c)
		tryToRecover(c)
		c.Until("health", 5*time.Minute, c.Healthy)
	})
}

func TestARecoveryIsFinishedOnceTheNodeThatWasAwayIsEmpty(t *testing.T) {
	t.Parallel()
	rig.Play(t, spreadShards, func(c *rig.Cluster) {
		recoverWithoutMeta4(c)
		tryToRecover(c)
		c.CutPower("meta-4")
		c.Wipe("meta-4")
		c.Start("meta-4")
		tryToRecover(c)
		c.Until("health", 5*time.Minute, c.Healthy)
	})
}
