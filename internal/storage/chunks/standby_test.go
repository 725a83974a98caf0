package chunks_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

const busyFile = "default/busy"

// busyLog appends numbered records to one file, and watches what the gateway does for them.
type busyLog struct {
	*rig.Cluster
	want []byte
	// slabs are all that were recorded, and synced has how much of each a store has acknowledged.
	slabs  map[uint64]*catalog.Slab
	synced map[uint64]map[uint32]int64
	// calls counts the appends that stores have answered.
	calls int
}

func newBusyLog(c *rig.Cluster) *busyLog {
	l := &busyLog{Cluster: c, slabs: map[uint64]*catalog.Slab{}, synced: map[uint64]map[uint32]int64{}}
	for name, disk := range c.Disks {
		if c.Meta.Roster().Node(name).GetRole() == "store" {
			disk.ShortestSync, disk.LongestSync = time.Millisecond, 2*time.Millisecond
		}
	}
	c.Overhear = func(from string, request, response rpc.Message) {
		if from != "gateway-1" {
			return
		}
		if appended, ok := request.(*store.AppendRequest); ok && response.(*store.Ack).GetRefusal() == 0 {
			l.synced[appended.Id.Slab][appended.Id.Copy] = appended.Offset + int64(len(appended.Frames))
			l.calls++
		}
		answer, _ := response.(*meta.Response)
		for _, result := range answer.GetResults() {
			if slab := result.Slab; slab != nil && l.slabs[slab.Id] == nil {
				l.slabs[slab.Id], l.synced[slab.Id] = slab.CloneVT(), map[uint32]int64{}
			}
		}
	}
	return l
}

// run appends for a while. It returns the waits in order of their length.
func (l *busyLog) run(lasts time.Duration) (waits []time.Duration) {
	for end := l.Runtime.Elapsed() + lasts; l.Runtime.Elapsed() < end; l.Sleep(5 * time.Millisecond) {
		record, began := binary.BigEndian.AppendUint32(nil, uint32(len(l.want))), l.Runtime.Elapsed()
		l.Must(l.Append(busyFile, record))
		l.want, waits = append(l.want, record...), append(waits, l.Runtime.Elapsed()-began)
	}
	slices.Sort(waits)
	return waits
}

// checkCopies holds each staged record against what the stores have acknowledged.
func (l *busyLog) checkCopies() {
	l.Check(bytes.Equal(l.Read(busyFile), l.want), "the file is wrong")
	for _, x := range l.Extents(busyFile) {
		if !x.Chunk.Staged {
			continue
		}
		for _, held := range l.slabs[x.Chunk.Slab].Copies {
			l.Check(l.synced[x.Chunk.Slab][held.Id] > x.Chunk.Offset, "%s has never acknowledged %v", held.Store, x.Chunk)
		}
	}
}

// keepStopping draws the length of each stop of a process and of the run before it, until stop is called.
func keepStopping(c *rig.Cluster, name string, draw func() (runs, stands time.Duration)) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	c.Runtime.Go(func() {
		for runs, stands := draw(); task.Sleep(ctx, c.Runtime, runs); runs, stands = draw() {
			c.Processes[name].Pause()
			c.Sleep(stands)
			c.Processes[name].Resume()
		}
	})
	return stop
}

func p99(waits []time.Duration) time.Duration { return waits[len(waits)*99/100] }

func TestNoAppendWaitsForAStoreThatIsAlwaysALittleSlow(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(c *rig.Cluster, store string){
		"stutter": func(c *rig.Cluster, store string) {
			keepStopping(c, store, func() (runs, stands time.Duration) { return 80 * time.Millisecond, 20 * time.Millisecond })
		},
		"disk": func(c *rig.Cluster, store string) {
			c.Disks[store].ShortestSync, c.Disks[store].LongestSync = 31*time.Millisecond, 32*time.Millisecond
		},
	} {
		for _, stores := range []int{4, 12} {
			t.Run(fmt.Sprint(name, " among ", stores), func(t *testing.T) {
				rig.Play(t, rig.Shape{Stores: stores}, func(c *rig.Cluster) {
					l := newBusyLog(c)
					before := p99(l.run(2 * time.Second))
					trouble(c, c.Stores(busyFile)[0])
					l.run(time.Second)
					after := p99(l.run(25 * time.Second))
					c.Check(after < before+5*time.Millisecond, "the p99 has gone from %v to %v of simulated time", before, after)
					c.Check(len(l.slabs) < 12, "that took %d slabs", len(l.slabs))
					l.checkCopies()
				})
			})
		}
	}
}

func TestHiccupsOfAllStoresCostFewWaitsAndFewSlabs(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{4, 12} {
		rig.Play(t, rig.Shape{Stores: stores}, func(c *rig.Cluster) {
			l, random := newBusyLog(c), rand.New(rand.NewPCG(1, 2))
			before := p99(l.run(2 * time.Second))
			c.Carry = func(ctx context.Context, _ string, message rpc.Message) error {
				if _, ok := message.(*store.AppendRequest); ok && random.IntN(100) == 0 {
					task.Sleep(ctx, c.Runtime, 30*time.Millisecond)
				}
				return ctx.Err()
			}
			after := p99(l.run(20 * time.Second))
			c.Check(after < before+8*time.Millisecond, "the p99 has gone from %v to %v of simulated time", before, after)
			c.Check(len(l.slabs) < 16, "that took %d slabs", len(l.slabs))
			l.checkCopies()
		})
	}
}

// The one copy comes just after each hedge has left.
func TestHedgesThatDoNotHelpBecomeRare(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 12}, func(c *rig.Cluster) {
		l, random := newBusyLog(c), rand.New(rand.NewPCG(1, 2))
		c.Carry = func(ctx context.Context, _ string, message rpc.Message) error {
			if _, ok := message.(*store.AppendRequest); ok && random.IntN(3) == 0 {
				task.Sleep(ctx, c.Runtime, 4*time.Millisecond)
			}
			return ctx.Err()
		}
		l.run(2 * time.Second)
		l.calls = 0
		needed := 3 * len(l.run(10*time.Second))
		c.Check(l.calls < needed+needed/20, "the stores got %d appends for %d copies", l.calls, needed)
	})
}

func TestNeitherAStandbyNorALaggardPutsTwoCopiesInARack(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 5, Racks: 3}, func(c *rig.Cluster) {
		l := newBusyLog(c)
		c.Disks["store-3"].ShortestSync, c.Disks["store-3"].LongestSync = 10*time.Millisecond, 10*time.Millisecond // It is alone in its rack.
		l.run(12 * time.Second)
		c.Check(len(l.slabs) >= 3 && len(l.slabs) < 6, "there are %d slabs", len(l.slabs))
		for _, slab := range l.slabs {
			c.Check(slices.Contains(slab.Stores(), "store-3"), "a slab is on %v", slab.Stores())
		}
	})
}

func TestABusyWriterWaitsForNoNewSlabAndAnIdleOneKeepsNone(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		const commit = 10 * time.Millisecond
		l := newBusyLog(c)
		c.CommitDelay = commit
		l.run(2 * time.Second)
		waits := l.run(22 * time.Second)
		c.Check(len(l.slabs) == 4 && slices.Max(waits) < waits[len(waits)/2]+commit, "with %d slabs, a write took %v", len(l.slabs), slices.Max(waits))
		c.Until("all staging slabs to go", 2*time.Minute, func() bool {
			c.Sleep(time.Second)
			var ids []uint64
			for id := range l.slabs {
				ids = append(ids, id)
			}
			slices.Sort(ids)
			records, err := c.Meta.Slabs(context.Background(), ids)
			return err == nil && len(records.Found) == 0
		})
		l.checkCopies()
	})
}

// A standby may be fenced, and its copies deleted, long before its writer turns to it.
func TestRecordsKeepThreeCopiesWhileStoresStopAndRestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		rig.Play(t, rig.Shape{Stores: 7, Shards: 2}, func(c *rig.Cluster) {
			l, random := newBusyLog(c), rand.New(rand.NewPCG(seed, 0))
			l.run(time.Second)
			for range 8 {
				name := fmt.Sprint("store-", 1+random.IntN(7))
				if random.IntN(2) == 0 {
					name = c.Stores(busyFile)[random.IntN(3)]
				}
				waits := l.run(time.Duration(300+random.IntN(1500)) * time.Millisecond)
				c.Check(slices.Max(waits) < 300*time.Millisecond, "seed %d: a write waited %v of simulated time", seed, slices.Max(waits))
				c.Runtime.Go(func() {
					c.Processes[name].Pause()
					c.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
					if random.IntN(2) == 0 {
						c.Processes[name].Resume()
						return
					}
					c.CutPower(name)
					c.Start(name)
				})
				l.run(100 * time.Millisecond)
			}
			l.checkCopies()
		})
	}
}
