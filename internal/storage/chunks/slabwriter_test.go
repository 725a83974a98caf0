package chunks_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func TestATroubledStoreLeavesTheWritePath(t *testing.T) {
	for name, trouble := range map[string]func(c *rig.Cluster, store string){
		"frozen": func(c *rig.Cluster, store string) { c.Processes[store].Pause() },
		"dead":   func(c *rig.Cluster, store string) { c.Processes[store].Kill() },
		"full":   func(c *rig.Cluster, store string) { c.Disks[store].Full = true },
		"slow": func(c *rig.Cluster, store string) {
			c.Disks[store].ShortestSync, c.Disks[store].LongestSync = time.Second, time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
				const file, writes = "default/log", 400
				want := []byte{0}
				c.Must(c.Append(file, want))
				store, delayed := c.Stores(file)[0], 0
				trouble(c, store)
				for i := range writes {
					began := c.Runtime.Elapsed()
					c.Must(c.Append(file, []byte{byte(i)}))
					took := c.Runtime.Elapsed() - began
					c.Check(took < 200*time.Millisecond, "write %d waited %v of simulated time", i, took)
					if want = append(want, byte(i)); took >= 40*time.Millisecond {
						delayed++
					}
					c.Sleep(50 * time.Millisecond)
				}
				c.Check(delayed <= writes/50, "%d writes met the store", delayed)
				c.Check(!slices.Contains(c.Stores(file), store), "the last write went to %s", store)
				c.Check(bytes.Equal(c.Read(file), want), "the file is wrong")
			})
		})
	}
}

// slowestAppend returns the longest that any of some appends took, in simulated time.
func slowestAppend(c *rig.Cluster, file string, writes int) (slowest time.Duration) {
	for range writes {
		began := c.Runtime.Elapsed()
		c.Must(c.Append(file, []byte{1}))
		slowest = max(slowest, c.Runtime.Elapsed()-began)
		c.Sleep(50 * time.Millisecond)
	}
	return slowest
}

func TestAStoreThatWasSlowIsBetterThanOneThatIsSilent(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		const file = "default/log"
		c.Must(c.Append(file, []byte{0}))
		once := c.Processes[c.Stores(file)[0]]
		once.Pause()
		c.Must(c.Append(file, []byte{0}))
		once.Resume()
		c.Processes[c.Stores(file)[0]].Pause()
		slowest := slowestAppend(c, file, 100)
		c.Check(slowest < 200*time.Millisecond, "a write waited %v of simulated time", slowest)
	})
}

func TestAWriteDoesNotTryEachStoreOfASilentRack(t *testing.T) {
	const stores, racks = 30, 3
	rig.Play(t, rig.Shape{Stores: stores, Racks: racks}, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte{0}))
		for i := 1; i <= stores; i += racks {
			c.Processes[fmt.Sprint("store-", i)].Pause()
		}
		slowest := slowestAppend(c, "default/log", 200)
		c.Check(slowest < 200*time.Millisecond, "a write waited %v of simulated time", slowest)
	})
}

// The only way around the silent store is the dead one, which refuses at once.
func TestAWriteBetweenASilentStoreAndADeadOneOpensFewSlabs(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		const file = "default/log"
		c.Must(c.Append(file, []byte{0}))
		used := c.Stores(file)
		for i := 1; i <= 4; i++ {
			if name := fmt.Sprint("store-", i); !slices.Contains(used, name) {
				c.Processes[name].Kill()
			}
		}
		c.Processes[used[0]].Pause()
		c.Runtime.Go(func() {
			c.Sleep(2 * time.Second)
			c.Processes[used[0]].Resume()
		})
		calls := 0
		c.Overhear = func(from string, _, _ rpc.Message) {
			if from == "gateway-1" {
				calls++
			}
		}
		c.Must(c.Append(file, []byte{1}))
		c.Check(calls < 100, "one write made %d calls", calls)
	})
}

// slabWatch is what the gateway has done with slabs.
type slabWatch struct {
	recordedAt map[uint64]time.Duration
	// written has a slab's id for each append that a store has answered.
	written []uint64
}

func watchSlabs(c *rig.Cluster) *slabWatch {
	w := &slabWatch{recordedAt: map[uint64]time.Duration{}}
	c.Overhear = func(from string, request, response rpc.Message) {
		if from != "gateway-1" {
			return
		}
		if appended, ok := request.(*store.AppendRequest); ok {
			w.written = append(w.written, appended.Id.Slab)
		}
		answer, _ := response.(*meta.Response)
		for _, result := range answer.GetResults() {
			if result.Slab != nil {
				w.recordedAt[result.Slab.Id] = c.Runtime.Elapsed()
			}
		}
	}
	return w
}

// The slab's commit and the write's may each queue behind a lease's fsync, so one history proves little.
func TestAHedgeOnABusyClusterCostsOneCommit(t *testing.T) {
	t.Parallel()
	const commit, histories = 300 * time.Millisecond, 24
	var total time.Duration
	for history := range histories {
		rig.Play(t, rig.Shape{Stores: 4, Metas: 8, Shards: 8}, func(c *rig.Cluster) {
			for i := 1; i <= 8; i++ {
				disk := c.Disks[fmt.Sprint("meta-", i)]
				disk.ShortestSync, disk.LongestSync = commit, commit
			}
			const file = "default/log"
			slabs := watchSlabs(c)
			slowestAppend(c, file, 100+history)
			c.Processes[c.Stores(file)[0]].Pause()
			began, last := c.Runtime.Elapsed(), slabs.written[len(slabs.written)-1]
			slabs.written = nil
			took := slowestAppend(c, file, 1)
			// A write that finds its slab too old first pays a commit for the next, with or without a fault.
			var opening time.Duration
			if first := slabs.written[0]; first != last && began-slabs.recordedAt[last] >= chunks.StagingSlabAge {
				opening = slabs.recordedAt[first] - began
			}
			c.Check(opening < 2*commit+50*time.Millisecond, "replacing an old slab took %v of simulated time", opening)
			if !slices.ContainsFunc(slabs.written, func(slab uint64) bool { return slab != slabs.written[0] }) {
				opening = 0 // The next slab avoided the paused store, so there was no hedge to pay for as well.
			}
			c.Check(took-opening < 4*commit+50*time.Millisecond, "a write waited %v of simulated time", took)
			total += took
		})
	}
	if mean := total / histories; mean >= 3*commit {
		t.Errorf("the writes waited %v of simulated time on average", mean)
	}
}

// Where nothing queues, every history must keep to the limit.
func TestNoHedgeCostsASecondCommit(t *testing.T) {
	t.Parallel()
	const commit, histories = 300 * time.Millisecond, 24
	for history := range histories {
		rig.Play(t, rig.Shape{Stores: 4, Metas: 8, Shards: 8}, func(c *rig.Cluster) {
			c.CommitDelay = commit
			const file = "default/log"
			slowestAppend(c, file, 100)
			// A write that finds its slab too old pays for a new one even without a hedge.
			c.Until("a new slab", time.Minute, func() bool { return slowestAppend(c, file, 1) > 2*commit })
			slowestAppend(c, file, history)
			c.Processes[c.Stores(file)[0]].Pause()
			took := slowestAppend(c, file, 1)
			c.Check(took > 2*commit && took < 3*commit, "a write waited %v of simulated time", took)
		})
	}
}

// No rack explains these silent stores, so one hedge after another may meet another of them.
func TestAWriteGoesOnPastThreeSilentStores(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 30}, func(c *rig.Cluster) {
		silent := 0
		c.Overhear = func(_ string, _, response rpc.Message) {
			answer, _ := response.(*meta.Response)
			for _, result := range answer.GetResults() {
				if result.Slab != nil && silent < 4 {
					c.Processes[result.Slab.Copies[0].Store].Pause()
					silent++
				}
			}
		}
		slowest := slowestAppend(c, "default/log", 1)
		c.Check(silent == 4 && slowest < time.Second, "a write met %d silent stores, and waited %v of simulated time", silent, slowest)
	})
}
