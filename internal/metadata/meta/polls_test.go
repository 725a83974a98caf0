package meta_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// An empty file needs no store but as a witness.
func putAndStatEmpty(c *rig.Cluster, name string) time.Duration {
	began := c.Runtime.Elapsed()
	c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, nil))
	c.Stat(name)
	return c.Runtime.Elapsed() - began
}

func TestARackThatFallsSilentHoldsUpNoChange(t *testing.T) {
	t.Parallel()
	for _, count := range []int{9, 10} {
		for rack := range 3 {
			t.Run(fmt.Sprint(count, " stores, rack ", rack), func(t *testing.T) {
				rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 3, Stores: count, Racks: 3}, func(c *rig.Cluster) {
					stores := storeNames(count)
					for i := rack; i < count; i += 3 {
						c.Processes[stores[i]].Pause()
					}
					for shard := range uint32(3) {
						took := putAndStatEmpty(c, c.NameIn(shard+1))
						c.Check(took < 200*time.Millisecond, "a change and a read took %v", took)
					}
				})
			})
		}
	}
}

// No request comes between the end of the stores' silence and the one that needs them.
func TestStoresThatWereOnceSilentAreWaitedForAgain(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		c.GatewayForgets = true
		c.Must(c.Repacker.Pause(context.Background()))
		cutMetasFromStores(c)
		wantRefusal(c, "default/saved")
		c.Heal()
		c.Sleep(10 * time.Second)
		revert := snapshotAllMetas(c)
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
		version := c.Stat("default/saved").Version
		revert()
		info, err := c.Files.Stat(context.Background(), "default/saved")
		c.Check(err != nil || info.Version == version, "a read has version %d after %d", info.GetVersion(), version)
	})
}

// A connection that has broken fails one call in the same way, as all do on a machine that resumes from a snapshot.
func TestOneFailedCallLeavesNoStoreUntold(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		var disks []*rig.FaultyDisk
		for _, name := range allStores {
			disks = append(disks, c.RestartOnFaultyDisk(name))
		}
		c.Until("health", time.Minute, c.Healthy)
		putAndStatEmpty(c, "default/old")
		backup := quietBackup(c)
		for _, disk := range disks {
			disk.Fault = func(_ task.Runtime, operation, name string) error {
				if operation != "write" || !strings.HasPrefix(name, store.WitnessFile) {
					return nil
				}
				disk.Fault = nil
				return errors.New("a passing fault")
			}
		}
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
		restart(c, allStores, backUp(c, allStores))
		restartMachines(c, allMetas, backup)
		wantKeptOrStopped(c, "default/saved")
	})
}

// A save takes longer than a call to a store that is not known to be slow. So few clients are no overload, and no request fails.
func TestStoresWithVerySlowDisksOnlySlowTheClusterDown(t *testing.T) {
	t.Parallel()
	for _, fsync := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond} {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 6, Stores: 4}, func(c *rig.Cluster) {
			c.Must(c.Append("default/old", []byte("x")))
			for _, name := range storeNames(4) {
				c.Disks[name].ShortestSync, c.Disks[name].LongestSync = fsync*9/10, fsync*11/10
			}
			end, appends := c.Runtime.Elapsed()+90*time.Second, 0
			task.Each(c.Runtime, 36, 36, func(i int) {
				for ; c.Runtime.Elapsed() < end; c.Sleep(time.Duration(c.Runtime.Random()%500) * time.Millisecond) {
					var err error
					if i%6 == 0 {
						_, err = c.Files.Stat(context.Background(), "default/old")
					} else if err = c.Append(fmt.Sprint("default/f", i), []byte("x")); err == nil {
						appends++
					}
					c.Check(err == nil, "with fsyncs of %v: %v", fsync, err)
				}
			})
			c.Check(appends >= 30*int(90*time.Second/(8*fsync)), "with fsyncs of %v, only %d appends were made", fsync, appends)
		})
	}
}
