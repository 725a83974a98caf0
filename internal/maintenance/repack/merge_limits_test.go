package repack_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// The link carries only a few files in the time for which a slab is written, so the merge's own output is short too.
func TestMergingOnASlowLinkComesToRest(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes a quarter of an hour of simulated time")
	}
	rig.Play(t, hardDisks, func(c *rig.Cluster) {
		a := newArchive(c)
		c.SlowLink("repacker-1", 1<<20)
		for i := range 21 {
			a.put(fmt.Sprint("default/", i), randomBytes(i, 2<<20), files.Request{})
		}
		c.Sleep(4 * time.Minute)
		c.Until("merging to come to rest", 12*time.Minute, func() bool {
			swaps := swapsSoFar(c)
			c.Sleep(6 * time.Minute)
			return swapsSoFar(c) == swaps
		})
		c.Check(swapsSoFar(c) >= 21 && a.slabs() > 1, "%d swaps have left %d slabs", swapsSoFar(c), a.slabs())
		a.verify()
	})
}

// One hard disk fills up just as a merge begins, and each stripe needs it.
func TestAMergeOnNearlyFullDisksMakesNoCopiesOfStripes(t *testing.T) {
	t.Parallel()
	rig.Play(t, hardDisks, func(c *rig.Cluster) {
		a, disk := newArchive(c), c.Disks["store-9"]
		for i := range 10 {
			a.put(fmt.Sprint("default/", i), randomBytes(i, 1<<20), files.Request{Tier: entry.Tier_TIER_COLD, Attributes: &entry.Attributes{}})
			c.Sleep(33 * time.Second)
		}
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if ask, ok := message.(*meta.AskRequest); ok && !disk.Full && slices.ContainsFunc(ask.Queries, func(q *catalog.Query) bool { return q.GetResidents() != nil }) {
				disk.Full = true
				task.Sleep(context.Background(), c.Processes["repacker-1"], 3*time.Second)
			}
			return nil
		}
		c.Until("the merge", 5*time.Minute, func() bool { return disk.Full })
		c.Sleep(30 * time.Second)
		for name := range 10 {
			extents := c.Extents(fmt.Sprint("default/", name))
			c.Check(extents[0].Chunk.Code.Striped(), "a file has become %v", extents)
		}
		disk.Full, c.Carry = false, nil
		c.Until("one slab", 3*time.Minute, func() bool { return a.slabs() == 1 })
	})
}
