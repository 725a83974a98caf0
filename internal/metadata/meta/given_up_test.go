package meta_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/rig"
)

func metasOf(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("meta-", i+1))
	}
	return names
}

// writeToEachShard appends to the same file of each shard again and again.
func writeToEachShard(c *rig.Cluster, text string, times int) {
	for range times {
		for shard := range uint32(replicated.Shards) {
			c.Until("a write", time.Minute, func() bool { return c.Append(c.NameIn(shard+1), []byte(text)) == nil })
		}
	}
	c.Sleep(witnessWindow)
}

func acceptLoss(c *rig.Cluster) {
	c.Until("the status to say so", time.Minute, func() bool { return status(c).OutdatedGroups == replicated.Shards+1 })
	c.Must(c.Operator().AcceptLoss(context.Background()))
}

// checkEachLeads restarts the meta nodes in turn, so that each must be whole, and some other leads.
func checkEachLeads(c *rig.Cluster, metas []string, want []byte) {
	for _, name := range metas {
		c.Until("health", time.Minute, c.Healthy)
		for shard := range uint32(replicated.Shards) {
			got := c.Read(c.NameIn(shard + 1))
			c.Check(string(got) == string(want), "shard %d has %q instead of %q", shard+1, got, want)
		}
		c.CutPower(name)
		c.Sleep(3 * time.Second)
		c.Start(name)
	}
	c.Until("health", time.Minute, c.Healthy)
}

func TestAReplicaWithTheHistoryThatWasGivenUpCatchesUp(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// Of five meta nodes the last misses the recovery. Of three it takes part, and then gets its old disk back.
		metas int
		// restarts raise the terms of the history that is given up. After one they are the same in both.
		restarts, lost, since          int
		keepIdentities, paused, outage bool
	}{
		"higher terms":           {metas: 3, restarts: 4, lost: 30, since: 3},
		"higher terms, away":     {metas: 5, restarts: 4, lost: 30, since: 3},
		"the same terms":         {metas: 3, restarts: 1, lost: 3, since: 30},
		"the same terms, away":   {metas: 5, restarts: 1, lost: 3, since: 30},
		"identities kept":        {metas: 3, restarts: 2, lost: 30, since: 3, keepIdentities: true},
		"paused":                 {metas: 5, restarts: 4, lost: 30, since: 3, paused: true},
		"its vote is needed":     {metas: 3, restarts: 4, lost: 30, since: 3, outage: true},
		"its marks are ahead":    {metas: 3, restarts: 4, lost: 30, since: 3, keepIdentities: true, outage: true},
		"its vote is not needed": {metas: 5, restarts: 4, lost: 30, since: 3, keepIdentities: true, outage: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: test.metas, Replicas: test.metas, Shards: replicated.Shards}, func(c *rig.Cluster) {
				ctx, metas := context.Background(), metasOf(test.metas)
				last, restored := metas[len(metas)-1], metas[:min(len(metas), 4)]
				c.Must(c.Repacker.Pause(ctx))
				c.ForbidStorms()
				backup := backUpMachines(c, restored)
				for range test.restarts {
					restart(c, metas, backUp(c, metas))
					c.Until("health", time.Minute, c.Healthy)
				}
				c.Must(c.Append("default/lost", nil))
				writeToEachShard(c, "lost", test.lost)
				givenUp := backUp(c, []string{last})
				if test.paused {
					c.Processes[last].Pause()
				} else if len(restored) < len(metas) {
					c.CutPower(last)
				}
				if test.keepIdentities {
					restart(c, restored, backup.folders)
				} else {
					restartMachines(c, restored, backup)
				}
				acceptLoss(c)
				writeToEachShard(c, "new", test.since)
				want := c.Read(c.NameIn(1))

				if test.paused {
					c.Processes[last].Resume()
				} else {
					restart(c, []string{last}, givenUp)
				}
				if test.outage {
					restart(c, metas, backUp(c, metas))
				}
				checkEachLeads(c, metas, want)
				_, err := c.Files.Stat(ctx, "default/lost")
				c.Check(errors.Is(err, files.ErrNotFound), "the file that was given up: %v", err)
			})
		})
	}
}

// The stores go back too, and so know nothing of a recovery. The cluster then goes on without one, or with another of the same number.
func TestARecoveryThatTheStoresDoNotFollowOverwritesNothing(t *testing.T) {
	t.Parallel()
	for _, recoveries := range []int{0, 1} {
		t.Run(fmt.Sprint(recoveries), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, replicated, func(c *rig.Cluster) {
				c.Must(c.Repacker.Pause(context.Background()))
				c.ForbidStorms()
				backup, stores := backUpMachines(c, allMetas), backUp(c, allStores)
				loseAndRecover := func() {
					for shard := range uint32(replicated.Shards) {
						c.Until("a write", time.Minute, func() bool { return c.Append(c.NameIn(shard+1), nil) == nil })
					}
					c.Sleep(witnessWindow)
					restartMachines(c, allMetas, backup)
					acceptLoss(c)
					c.Until("health", time.Minute, c.Healthy)
				}
				loseAndRecover()
				for range 4 {
					restart(c, allMetas, backUp(c, allMetas))
					c.Until("health", time.Minute, c.Healthy)
				}
				abandoned := backUp(c, allMetas[2:])
				restart(c, allStores, stores)
				restartMachines(c, allMetas, backup)
				for range recoveries {
					loseAndRecover()
				}
				writeToEachShard(c, "new", 1)
				c.Until("health", time.Minute, c.Healthy)

				restart(c, allMetas[2:], abandoned)
				c.Sleep(time.Minute)
				c.Check(says(c, "meta-3's folder has not been through the same recovery")(), "the status has %v", status(c).Problems)
				c.Check(!c.Dropped("meta-3", 1), "the folder was not kept")
				writeToEachShard(c, "er", 1)
				c.CutPower("meta-3")
				c.Wipe("meta-3")
				c.Start("meta-3")
				checkEachLeads(c, allMetas, []byte("newer"))
			})
		})
	}
}

// Two nodes that were paused during the recovery are a majority of the groups that were given up, and lead them for a moment.
func TestLeadersOfAGivenUpHistoryTurnNoStoreForeignForGood(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 5, Replicas: 3, Shards: replicated.Shards}, func(c *rig.Cluster) {
		ctx, away := context.Background(), metasOf(5)[3:]
		c.Must(c.Repacker.Pause(ctx))
		drainMetas(away...)(c)
		c.Sleep(witnessWindow)
		backup := backUpMachines(c, allMetas)
		for _, name := range away {
			c.Must(c.Operator().Undrain(ctx, name))
		}
		drainMetas(allMetas[:2]...)(c)
		writeToEachShard(c, "lost", 1)
		c.Until("health", time.Minute, c.Healthy)
		forEachNode(away, func(name string) { c.Processes[name].Pause() })
		restartMachines(c, allMetas, backup)
		c.Sleep(10 * time.Second)
		recoverOnce(c)
		writeToEachShard(c, "new", 1)

		forEachNode(away, func(name string) { c.Processes[name].Resume() })
		c.Sleep(15 * time.Second)
		c.Check(!says(c, "belongs to newer metadata")(), "the status has %v", status(c).Problems)
		writeToEachShard(c, "er", 1)
		c.Check(string(c.Read(c.NameIn(1))) == "newer", "the file is %q", c.Read(c.NameIn(1)))
	})
}
