package meta_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

var (
	sixStores   = rig.Shape{Metas: 3, Replicas: 3, Stores: 6}
	laterStores = []string{"store-4", "store-5", "store-6"}
)

func forEachNode(names []string, do func(string)) {
	for _, name := range names {
		do(name)
	}
}

func loseInTurn(c *rig.Cluster, stores []string) {
	for _, name := range stores {
		c.CutPower(name)
		c.AwaitPanelsWithout(name)
	}
}

func wantNoStart(c *rig.Cluster, why string) {
	c.Sleep(time.Minute)
	wantRefusal(c, "default/later")
	c.Check(says(c, why)(), "the status says %q", status(c).Problems)
}

// The backup names a panel that has been replaced since. Only those of its members are up that have missed the most.
func TestOldMachinesDoNotStartOnAnEarlierPanel(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]func(c *rig.Cluster){
		"the dead ones return with a backup of their time": func(c *rig.Cluster) {
			backup := backUpMachines(c, allMetas)
			loseInTurn(c, allStores)
			c.Must(c.Append("default/later", []byte("x")))
			forEachNode(laterStores, c.CutPower)
			restartMachines(c, allMetas, backup)
			forEachNode(allStores, c.Start)
			wantNoStart(c, "an old copy")
		},
		"they return, and are no part of the backup's panel": func(c *rig.Cluster) {
			loseInTurn(c, allStores)
			backup := backUpMachines(c, allMetas)
			c.Must(c.Append("default/later", []byte("x")))
			forEachNode(laterStores, c.CutPower)
			restartMachines(c, allMetas, backup)
			forEachNode(allStores, c.Start)
			wantNoStart(c, tooFewStores)
		},
		"the panel has grown again, and then lost the backup's members": func(c *rig.Cluster) {
			loseInTurn(c, allStores)
			backup := backUpMachines(c, allMetas)
			c.CutPower("store-4")
			forEachNode(allStores, c.Start)
			c.AwaitPanelsWithout("store-4")
			loseInTurn(c, laterStores[1:])
			c.Must(c.Append("default/later", []byte("x")))
			forEachNode(allStores, c.CutPower)
			restartMachines(c, allMetas, backup)
			forEachNode(laterStores[:2], c.Start)
			wantNoStart(c, "an old copy")
		},
		"stores outside the panel do not stand in for it": func(c *rig.Cluster) {
			loseInTurn(c, allStores)
			forEachNode(laterStores[:2], c.CutPower)
			forEachNode(allStores, c.Start)
			c.Sleep(6 * time.Minute)
			wantNoStart(c, tooFewStores)
			c.Start("store-4")
			c.Must(c.Append("default/later", []byte("x")))
		},
	} {
		t.Run(name, func(t *testing.T) { rig.Play(t, sixStores, script) })
	}
}

// Snapshots of memory are taken at one moment after another of a change to other stores.
func TestMachinesThatGoBackIntoAChangeOfPanelDenyNoWrite(t *testing.T) {
	t.Parallel()
	for moment := range 8 {
		rig.Play(t, sixStores, func(c *rig.Cluster) {
			c.GatewayForgets = true
			c.Must(c.Operator().Drain(context.Background(), "store-1"))
			for slices.Contains(c.Assembled("meta-2").Meta.Roster().PlannedPanel(0), "store-1") {
				c.Sleep(time.Millisecond)
			}
			for !slices.Contains(c.Witnesses(), "store-6") {
				c.Sleep(100 * time.Microsecond)
			}
			c.Sleep(time.Duration(moment) * 3 * time.Millisecond)
			revert := snapshotAllMetas(c)
			c.AwaitPanelsWithout("store-1")
			loseInTurn(c, allStores)
			c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
			forEachNode(laterStores, c.CutPower)
			revert()
			forEachNode(allStores, c.Start)
			wantRefusal(c, "default/saved")
		})
	}
}

// The first rack has most of the stores.
func TestNoRackIsNeededHoweverLargeItIs(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 6, Racks: 3}, func(c *rig.Cluster) {
		racks := [][]string{{"store-1", "store-4"}, {"store-2", "store-5"}, {"store-3", "store-6"}}
		for _, name := range storeNames(11)[6:] {
			c.AddStore(name, "rack-1")
			racks[0] = append(racks[0], name)
		}
		for _, rack := range racks {
			c.Until("health", 5*time.Minute, c.Healthy)
			forEachNode(rack, c.CutPower)
			for range 40 { // The panel changes meanwhile.
				took := putAndStatEmpty(c, "default/empty")
				c.Check(took < 200*time.Millisecond, "without %v, a change and a read took %v", rack, took)
				c.Sleep(time.Second)
			}
			forEachNode(rack, c.Start)
			c.Sleep(time.Second)
		}
	})
}

func TestASlowWitnessIsReplaced(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		slow := c.Witnesses()[0]
		c.RestartOnFaultyDisk(slow).Fault = func(rt task.Runtime, operation, name string) error {
			if operation == "write" && strings.HasPrefix(name, store.WitnessFile) {
				task.Sleep(context.Background(), rt, 200*time.Millisecond)
			}
			return nil
		}
		c.Until("another panel", time.Minute, func() bool {
			putAndStatEmpty(c, "default/empty")
			return !slices.Contains(c.Witnesses(), slow)
		})
	})
}

func TestAWitnessThatWasSlowForTheLastChangeKeepsItsSeat(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		member, delay := c.Witnesses()[0], time.Duration(0)
		c.RestartOnFaultyDisk(member).Fault = func(rt task.Runtime, operation, name string) error {
			if delay > 0 && operation == "write" && strings.HasPrefix(name, store.WitnessFile) {
				task.Sleep(context.Background(), rt, delay)
			}
			return nil
		}
		c.Sleep(2 * time.Minute)
		delay = 200 * time.Millisecond
		_, err := c.Meta.ChangeRoster(context.Background(), &roster.Command{})
		c.Must(err)
		c.Sleep(3 * time.Second)
		delay = 0
		for range 60 {
			c.Sleep(time.Second)
			c.Check(slices.Contains(c.Witnesses(), member), "the witnesses are %v", c.Witnesses())
		}
	})
}

// Each is removed at the first moment that this is allowed, and then stopped.
func TestAWholePanelCanBeDrainedAndRemoved(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		ctx := context.Background()
		putAndStatEmpty(c, "default/empty")
		forEachNode(laterStores, func(name string) { c.AddStore(name, name) })
		for _, node := range allMetas { // For a while the groups cannot move to them.
			forEachNode(laterStores, func(name string) { c.Cut(node, name) })
		}
		c.Runtime.AfterFunc(3*time.Second, c.Heal)
		forEachNode(allStores, func(name string) { c.Must(c.Operator().Drain(ctx, name)) })
		for _, name := range allStores {
			for c.Operator().Remove(ctx, name) != nil {
				c.Sleep(10 * time.Millisecond)
			}
			c.CutPower(name)
		}
		c.Check(slices.Equal(c.Witnesses(), laterStores), "the witnesses are %v", c.Witnesses())
		restart(c, allMetas, backUp(c, allMetas))
		c.Stat("default/empty")
	})
}

func TestEmptiedAndOldWitnessesAreRefilled(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"emptied", "old"} {
		for _, outage := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(way, " after ", outage), func(t *testing.T) {
				rig.Play(t, replicated, func(c *rig.Cluster) {
					old, backup := backUp(c, allStores), backUpMachines(c, allMetas)
					c.Must(c.Append("default/saved", []byte("saved")))
					forEachNode(allStores[:2], c.CutPower)
					c.Sleep(outage)
					for _, name := range allStores[:2] {
						if c.Wipe(name); way == "old" {
							c.Restore(name, old[name])
						}
						c.Start(name)
					}
					c.Check(string(c.Read("default/saved")) == "saved", "the file is damaged")
					c.Sleep(witnessWindow)

					c.CutPower("store-3")
					restartMachines(c, allMetas, backup)
					c.Until("the refilled ones to object", 20*time.Second, says(c, "an old copy"))
				})
			})
		}
	}
}

// The two that know nothing would be a quorum, and are the first to answer.
func TestNoWitnessIsRefilledWhileAnotherContradicts(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		c.CutPower("store-1")
		revert := snapshotAllMetas(c)
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
		forEachNode(append([]string{"store-2"}, allMetas...), c.CutPower)
		c.Wipe("store-2")
		forEachNode(allStores[:2], c.Start)
		c.Sleep(2 * time.Second)
		c.Processes["store-3"].Pause()
		c.Runtime.AfterFunc(300*time.Millisecond, c.Processes["store-3"].Resume)
		revert()
		wantRefusal(c, "default/saved")
	})
}

func TestARecoveryNamesANewPanelAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{3, 4, 6} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(stores, " stores, restart=", restarts), func(t *testing.T) {
				rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 2, Stores: stores}, func(c *rig.Cluster) {
					c.Must(c.Append("default/saved", []byte("saved")))
					members, spared := c.Witnesses(), c.Stores("default/saved")[0]
					gone := slices.DeleteFunc(slices.Clone(members), func(name string) bool { return name == spared })[:len(members)/2+1]
					if forEachNode(gone, c.CutPower); restarts {
						restart(c, allMetas, backUp(c, allMetas))
					}
					wantRefusal(c, "default/saved")
					backup := backUpMachines(c, allMetas)
					c.NameNewPanels()
					c.Check(string(c.Read("default/saved")) == "saved", "the file is damaged")
					c.Sleep(witnessWindow)
					for range 10 { // Requests that were waiting for the old panel fail meanwhile.
						c.Check(!says(c, tooFewStores)(), "the status says %q", status(c).Problems)
						c.Sleep(300 * time.Millisecond)
					}

					for i := range gone {
						c.AddStore(fmt.Sprint("new-", i), fmt.Sprint("new-", i))
					}
					c.Until("a whole panel", time.Minute, func() bool { return len(c.Witnesses()) == len(members) })
					c.AwaitPanelsWithout(gone...)
					c.Must(c.Append("default/later", []byte("later")))
					restartMachines(c, allMetas, backup)
					wantNoStart(c, "an old copy")
				})
			})
		}
	}
}

func TestADeadWitnessIsReplacedThoughTheMetaNodesKeepRestarting(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		dead := c.Witnesses()[0]
		c.CutPower(dead)
		c.Until("another panel", time.Minute, func() bool {
			restart(c, allMetas, backUp(c, allMetas))
			c.Sleep(12 * time.Second)
			return len(c.Witnesses()) == 3 && !slices.Contains(c.Witnesses(), dead)
		})
	})
}
