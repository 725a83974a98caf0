package repair_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func TestADiskWhoseWritesHangIsStillASource(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		c.PlantSlabs(1, "store-1", "store-2", "store-3")
		faulty := c.RestartOnFaultyDisk("store-1")
		c.Until("health", time.Minute, c.Healthy)
		faulty.Fault = func(rt task.Runtime, operation, _ string) error {
			if operation == "sync" || operation == "truncate" {
				rt.Wait(context.Background(), nil, task.Forever)
			}
			return nil
		}
		c.CutPower("store-2")
		c.CutPower("store-3")
		deadline := c.Runtime.Elapsed() + 10*time.Minute
		c.NameNewPanels()
		c.Until("the repair", deadline-c.Runtime.Elapsed(), func() bool { return countOn(c, "store-4")+countOn(c, "store-5")+countOn(c, "store-6") == 3 })
	})
}

// Each copy takes ten seconds. The last slab is left with one copy while a long batch of the others is under way.
func TestASlabThatLosesASecondCopyGoesBeforeTheRestOfABatch(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Stores: 5}, func(c *rig.Cluster) {
		c.PlantSlabs(600, "store-1", "store-2", "store-3")
		last := c.PlantSlabs(1, "store-1", "store-2", "store-4")[0]
		fetched := false
		c.Overhear = func(from string, request, _ rpc.Message) {
			if fetch, ok := request.(*store.FetchRequest); ok {
				fetched = fetched || fetch.Id.Slab == last.Id
				task.Sleep(context.Background(), c.Processes[from], 10*time.Second)
			}
		}
		for _, name := range []string{"store-1", "store-4"} {
			c.CutPower(name)
			c.Wipe(name)
			c.Start(name)
			c.Sleep(20 * time.Second)
		}
		c.Until("the repair of the last slab", 3*time.Minute, func() bool { return fetched })
	})
}

// The other slabs keep the next round far off.
func TestTheScrubComesBackForAStoreThatDidNotAnswer(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		faulty := c.RestartOnFaultyDisk("store-1")
		rotten := fileOf(c.PlantSlabs(3000, "store-1", "store-2", "store-3")[1000], 0)
		c.Check(c.Disks["store-1"].Rot(rotten), "nothing was there to rot")
		var refusedAt time.Duration
		faulty.Fault = func(_ task.Runtime, operation, name string) error {
			if operation != "open" || name != rotten || refusedAt != 0 {
				return nil
			}
			refusedAt = c.Runtime.Elapsed()
			return syscall.EMFILE
		}
		c.Until("the scrub", 5*time.Minute, func() bool { return refusedAt != 0 })
		c.Until("the rotten copy to go", 80*time.Second, func() bool { return !slices.Contains(c.Disks["store-1"].Names(), rotten) })
	})
}

func TestAStoreWithoutInodesOrOverItsQuotaIsFull(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		faulty := c.RestartOnFaultyDisk("store-1")
		for refused, lack := range []error{syscall.ENOSPC, syscall.EDQUOT} {
			c.Until("health", time.Minute, c.Healthy)
			faulty.Fault = func(_ task.Runtime, operation, _ string) error {
				if operation == []string{"create", "write"}[refused] {
					return lack
				}
				return nil
			}
			c.Until("a full store", 15*time.Second, func() bool { return disksShownAs(c, "full") == 1 })
			faulty.Fault = nil
		}
	})
}

// dripFeed gives a byte every ten seconds, until it is told to end.
type dripFeed struct {
	c     *rig.Cluster
	ended bool
	sent  []byte
}

func (r *dripFeed) Read(into []byte) (int, error) {
	if r.c.Sleep(10 * time.Second); r.ended {
		return 0, io.EOF
	}
	into[0] = byte(len(r.sent))
	r.sent = append(r.sent, into[0])
	return 1, nil
}

func TestAnUnfinishedUploadHoldsUpNoDrain(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		ctx, head, rest := context.Background(), noise(17<<20), &dripFeed{c: c}
		upload := task.Start(c.Runtime, func() (any, error) {
			return c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_PUT, Name: "default/file", Length: -1, Body: io.MultiReader(bytes.NewReader(head), rest)})
		})
		c.Sleep(time.Minute)
		drained := records(c)[0].Stores()[0]
		c.Must(c.Operator().Drain(ctx, drained))
		c.Until("the drain", 5*time.Minute, func() bool { return countOn(c, drained) == 0 })
		rest.ended = true
		_, err := upload.Result()
		c.Must(err)
		c.Check(bytes.Equal(c.Read("default/file"), append(head, rest.sent...)), "the file is wrong")
	})
}
