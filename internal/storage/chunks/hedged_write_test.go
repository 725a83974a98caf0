package chunks_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestADeadStoreCostsAWriteOneSlab(t *testing.T) {
	const commit = 300 * time.Millisecond
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		w := newWriter(c)
		slabWriter := w.newSlabWriter(1)
		first, _ := w.write(slabWriter, []byte{1})
		c.Processes[w.storesOf(first)[0]].Kill()
		c.CommitDelay = commit
		slabs := 0
		onResults(c, func(result *catalog.Result) {
			if result.Slab != nil {
				slabs++
			}
		})
		_, took := w.write(slabWriter, []byte{2})
		c.Sleep(2 * commit)
		c.Check(slabs == 1 && took < 2*commit, "a write opened %d slabs, and waited %v of simulated time", slabs, took)
	})
}

func TestALateWriteDoesNotWaitForItsHedge(t *testing.T) {
	const sync, commit = 60 * time.Millisecond, 300 * time.Millisecond
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		w := newWriter(c)
		slabWriter := w.newSlabWriter(1)
		first, _ := w.write(slabWriter, []byte{1})
		disk := c.Disks[w.storesOf(first)[0]]
		disk.ShortestSync, disk.LongestSync, c.CommitDelay = sync, sync, commit
		_, took := w.write(slabWriter, []byte{2})
		c.Check(took >= sync && took < commit, "a write waited %v of simulated time", took)
	})
}

func TestAWriteThatIsCalledOffBlamesNoStore(t *testing.T) {
	const sync = 20 * time.Millisecond
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		w := newWriter(c)
		slabWriter := w.newSlabWriter(1)
		first, _ := w.write(slabWriter, []byte{1})
		used := w.storesOf(first)
		for _, name := range used {
			c.Disks[name].ShortestSync, c.Disks[name].LongestSync = sync, sync
		}
		ctx, cancel := c.Runtime.WithTimeout(context.Background(), sync/2)
		defer cancel()
		_, err := slabWriter.Write(ctx, [][]byte{{2}})
		c.Check(err != nil, "the write was not called off")
		for began := c.Runtime.Elapsed(); ; {
			next, _ := w.write(w.newSlabWriter(1), []byte{3})
			c.Check(c.Runtime.Elapsed()-began < 900*time.Millisecond, "%v are avoided", used)
			if slices.ContainsFunc(w.storesOf(next), func(name string) bool { return slices.Contains(used, name) }) {
				return
			}
		}
	})
}

func TestAStoreThatKeptOneSlabWriterWaitingIsAvoidedByTheOthers(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		w, delayed := newWriter(c), 0
		c.Processes["store-1"].Pause()
		for range 40 {
			if _, took := w.write(w.newSlabWriter(1), []byte{1}); took >= 40*time.Millisecond {
				delayed++
			}
		}
		c.Check(delayed == 1, "%d writes met the store", delayed)
	})
}
