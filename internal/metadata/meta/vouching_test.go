package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// wantServiceWithin writes to each shard, and to the root group.
func wantServiceWithin(c *rig.Cluster, patience time.Duration) {
	began := c.Runtime.Elapsed()
	appendToEveryShard(c, patience)
	c.Until("the root group", patience, func() bool {
		_, err := c.Meta.ChangeRoster(context.Background(), &roster.Command{})
		return err == nil
	})
	c.Check(c.Runtime.Elapsed()-began < patience, "the cluster served after %v", c.Runtime.Elapsed()-began)
}

func TestABareMajorityOutlivesRestarts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		shape           rig.Shape
		dead, restarted []string
	}{
		"one of three":  {replicated, []string{"meta-1"}, []string{"meta-2"}},
		"two of three":  {replicated, []string{"meta-2"}, []string{"meta-1", "meta-3"}},
		"one of five":   {fiveReplicas, []string{"meta-1", "meta-2"}, []string{"meta-3"}},
		"three of five": {fiveReplicas, []string{"meta-4", "meta-5"}, metasOf(3)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, test.shape, func(c *rig.Cluster) {
				forEachNode(test.dead, c.CutPower)
				for range 3 {
					wantServiceWithin(c, 8*time.Second)
					forEachNode(test.restarted, c.CutPower)
					forEachNode(test.restarted, c.Start)
				}
				wantServiceWithin(c, 8*time.Second)
				seen, err := store.Client{Network: c.Network}.Seen(context.Background(), "store-1")
				c.Check(err == nil && seen.SealOf(roster.RootGroup).GetTerm() >= raftgroup.TermLeap, "the root group has sealed no leap: %v", err)
				forEachNode(test.dead, c.Start)
				checkEachLeads(c, metasOf(test.shape.Metas), []byte("xxxx"))
			})
		})
	}
}

// meta-1 and meta-2 save some writes without meta-3. Then meta-1 dies, and meta-2 forgets them.
func TestABareMajorityThatLacksAWriteWaits(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(c *rig.Cluster, meta2 machines, stores folders){
		"the stores notice an old machine": func(c *rig.Cluster, meta2 machines, _ folders) { restartMachines(c, []string{"meta-2"}, meta2) },
		"the marks notice old folders everywhere": func(c *rig.Cluster, meta2 machines, stores folders) {
			restart(c, []string{"meta-2"}, meta2.folders)
			restart(c, allStores, stores)
		},
		"a machine without marks is not believed": func(c *rig.Cluster, meta2 machines, stores folders) {
			c.CutPower("meta-2")
			for _, name := range []string{"marks.0", "marks.1"} {
				c.Must(c.IdentityDisk("meta-2").Mount(c.Processes["gateway-1"]).Remove(name))
			}
			c.Restore("meta-2", meta2.folders["meta-2"])
			c.Start("meta-2")
			restart(c, allStores, stores)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, replicated, func(c *rig.Cluster) {
				c.Must(c.Repacker.Pause(context.Background()))
				c.CutPower("meta-3")
				c.Sleep(3 * time.Second)
				meta2, stores := backUpMachines(c, []string{"meta-2"}), backUp(c, allStores)
				for range 3 { // The marks and the stores would bring the last one back.
					c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
				}
				c.CutPower("meta-1")
				forget(c, meta2, stores)
				c.Start("meta-3")
				c.Sleep(15 * time.Second)
				wantRefusal(c, "default/saved")
				c.Check(says(c, "meta-1 does not answer")() && !says(c, "old copy")(), "the status says %+v", status(c).Problems)
				c.Start("meta-1")
				c.Until("health", time.Minute, c.Healthy)
				c.Stat("default/saved")
			})
		})
	}
}

// Out of the stores' reach, a leader commits with one follower alone. It is paused, and that follower's machine goes back.
// The other two go on without those entries, of which no client has heard. In the root group the leader may also have won a term with the forgotten vote.
func TestAPausedLeaderWhoseCommitsWereForgottenStartsAgain(t *testing.T) {
	t.Parallel()
	for turn := range 6 {
		metas := slices.Concat(allMetas[turn%3:], allMetas[:turn%3])
		paused, forgetful, ignorant := metas[0], metas[1+turn/3], metas[2-turn/3]
		t.Run(fmt.Sprint(paused, " is paused, ", forgetful, " forgets"), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, replicated, func(c *rig.Cluster) {
				c.Must(c.Repacker.Pause(context.Background()))
				writeToEachShard(c, "old", 1)
				cutMetasFromStores(c)
				backup := backUpMachines(c, []string{forgetful})
				c.CutPower(ignorant)
				for shard := range uint32(replicated.Shards) {
					for range 3 {
						c.Runtime.Go(func() { _ = c.Write(catalog.Verb_VERB_SET_TIER, c.NameIn(shard+1), 0, nil) })
						c.Sleep(10 * time.Millisecond)
					}
				}
				c.Sleep(9 * time.Second) // The root group notes that nodes are down.
				c.Processes[paused].Pause()
				c.Isolate(paused)
				restartMachines(c, []string{forgetful}, backup)
				c.Heal()
				c.Isolate(paused)
				c.Start(ignorant)
				writeToEachShard(c, "new", 1)

				c.Heal()
				c.Processes[paused].Resume()
				c.Until("health", time.Minute, c.Healthy)
				c.CutPower(ignorant)
				writeToEachShard(c, "er", 1)
				c.Start(ignorant)
				checkEachLeads(c, allMetas, []byte("oldnewer"))
			})
		})
	}
}

// Each machine has a meta node and a store. The first two save a write while the third is down. Then the first dies, and the second forgets it.
// If the first one's store is there after all, it answers last, and may have the write only in its tail.
func TestABareMajorityLosesNothingThoughAStoreHasForgottenToo(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ empty, slow bool }{
		"an old store": {}, "an empty store": {empty: true}, "an old store and a slow one": {slow: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, replicated, func(c *rig.Cluster) {
				first, third := []string{"meta-1", "store-1"}, []string{"meta-3", "store-3"}
				c.Must(c.Repacker.Pause(context.Background()))
				forEachNode(third, c.CutPower)
				c.Sleep(3 * time.Second)
				meta2, store2 := backUpMachines(c, []string{"meta-2"}), backUp(c, []string{"store-2"})
				c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
				forEachNode(first, c.CutPower)
				if c.CutPower("store-2"); test.empty {
					c.Wipe("store-2")
				} else {
					c.Restore("store-2", store2["store-2"])
				}
				restartMachines(c, []string{"meta-2"}, meta2)
				forEachNode(append(third, "store-2"), c.Start)
				if test.slow {
					c.Disks["store-1"].ShortestSync, c.Disks["store-1"].LongestSync = 50*time.Millisecond, 50*time.Millisecond
					c.Start("store-1")
					c.Sleep(15 * time.Second)
					wantNotDenied(c, "default/saved")
				} else {
					c.Sleep(15 * time.Second)
					wantRefusal(c, "default/saved")
					c.Start("store-1")
				}
				c.Start("meta-1")
				c.Until("health", time.Minute, c.Healthy)
				c.Stat("default/saved")
			})
		})
	}
}

// Four restarted replicas of five need no vouching, but most of the panel is not enough for them either.
func TestFourOfFiveLoseNothingThoughTwoMachinesAndAStoreHaveForgotten(t *testing.T) {
	t.Parallel()
	rig.Play(t, fiveReplicas, func(c *rig.Cluster) {
		forgetful, lagging := []string{"meta-2", "meta-3"}, []string{"meta-4", "meta-5", "store-3"}
		c.Must(c.Repacker.Pause(context.Background()))
		forEachNode(lagging, c.CutPower)
		c.Sleep(3 * time.Second)
		metas, store2 := backUpMachines(c, forgetful), backUp(c, []string{"store-2"})
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
		forEachNode([]string{"meta-1", "store-1"}, c.CutPower)
		restart(c, []string{"store-2"}, store2)
		restartMachines(c, forgetful, metas)
		forEachNode(lagging, c.Start)
		c.Sleep(15 * time.Second)
		wantNotDenied(c, "default/saved")
	})
}
