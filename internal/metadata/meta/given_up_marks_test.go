package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// giveUpHigherTerms recovers the cluster from a backup of whole machines. It returns the folder that meta-3 had before.
func giveUpHigherTerms(c *rig.Cluster) (givenUp folders) {
	c.Must(c.Repacker.Pause(context.Background()))
	backup := backUpMachines(c, allMetas)
	for range 8 {
		restart(c, allMetas, backUp(c, allMetas))
		c.Until("health", time.Minute, c.Healthy)
	}
	writeToEachShard(c, "lost", 3)
	givenUp = backUp(c, allMetas[2:])
	restartMachines(c, allMetas, backup)
	acceptLoss(c)
	writeToEachShard(c, "new", 1)
	c.Until("health", time.Minute, c.Healthy)
	return givenUp
}

func TestTheTermsOfAGivenUpFolderStopNoGroup(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ down, restarted []string }{
		"a meta node is down":                     {down: allMetas[1:2]},
		"a store is down, and the others restart": {down: allStores[:1], restarted: allMetas[:2]},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: replicated.Shards, Stores: 4}, func(c *rig.Cluster) {
				givenUp := giveUpHigherTerms(c)
				forEachNode(test.down, c.CutPower)
				restart(c, test.restarted, backUp(c, test.restarted))
				restart(c, allMetas[2:], givenUp)
				c.Sleep(15 * time.Second)
				got := c.Read(c.NameIn(1))
				c.Check(string(got) == "new", "the file is %q", got)
				wantServiceWithin(c, 30*time.Second)
			})
		})
	}
}

// Of the nodes that run, only meta-3's identity knows of the last writes.
func TestAGivenUpFolderDoesNotSilenceItsIdentity(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		givenUp := giveUpHigherTerms(c)
		c.CutPower("meta-1")
		stores := backUpMachines(c, allStores)
		appendToEveryShard(c, 20*time.Second)
		saved := putInEachShard(c)
		c.Check(len(saved) == replicated.Shards, "only %v were saved", saved)
		changeRosterTo(c, putRules("saved"))

		forEachNode(allMetas[1:], c.CutPower)
		restartMachines(c, allStores, stores)
		restart(c, allMetas[2:], givenUp)
		c.Start("meta-1")
		c.Sleep(30 * time.Second)
		for _, name := range saved {
			wantRefusal(c, name)
		}
		_, err := c.Meta.ChangeRoster(context.Background(), putRules("refused"))
		c.Check(err != nil, "an edit was acknowledged")
		c.Start("meta-2")
		wantServiceWithin(c, time.Minute)
		for _, name := range saved {
			c.Stat(name)
		}
	})
}
