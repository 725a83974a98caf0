package repair_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

const anchored = "default/old"

// drainEmptiedAnchor leaves four stores on wrong folders, and a file of which only the real disk of
// store-4 has a true copy. That store is drained. From then on no copy can be fetched, until Carry is reset.
func drainEmptiedAnchor(c *rig.Cluster) (mounts, []byte) {
	ctx, content := context.Background(), noise(1000)
	c.Must(c.Repacker.Pause(ctx))
	c.Must(c.Append(anchored, content))
	m := unmountInTurn(c, 3)
	c.Must(c.Repacker.File(ctx, c.Stat(anchored)))
	c.Sleep(2 * time.Minute)
	m.unmountUpTo(4)
	c.Sleep(time.Minute)
	c.Must(c.Operator().Drain(ctx, "store-4"))
	c.Sleep(2 * time.Minute)
	failFetches(c)
	return m, content
}

func failFetches(c *rig.Cluster) {
	c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
		if _, isFetch := message.(*store.FetchRequest); isFetch {
			return context.DeadlineExceeded
		}
		return nil
	}
}

func TestARemovalWaitsForTheRescueFromARealDisk(t *testing.T) {
	for name, back := range map[string]int{"all disks are back": 4, "only the others are back": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
				m, content := drainEmptiedAnchor(c)
				m.mountUpTo(back)
				for len(placement.Emptied(c.Meta.Roster())) > 4-back {
					c.Sleep(time.Millisecond)
				}
				for range 20 { // The first comes before any scan.
					err := c.Operator().Remove(context.Background(), "store-4")
					c.Check(errors.Is(err, members.ErrRefused), "the removal ended with %v", err)
					c.Sleep(time.Second)
				}
				c.Carry = nil
				m.mountUpTo(4)
				c.Sleep(time.Second)
				m.removeWithin(2*time.Minute, "store-4")
				c.CutPower("store-4")
				c.Sleep(time.Minute)
				c.Check(bytes.Equal(c.Read(anchored), content), "the file has changed")
			})
		})
	}
}

func TestAStoreThatIsStoppedIsRemovedBesideSlabsThatAreLostForGood(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		m, _ := drainEmptiedAnchor(c)
		c.Carry = nil
		m.mountUpTo(3)
		c.Sleep(time.Minute)
		c.CutPower("store-4")
		c.Sleep(30 * time.Second)
		m.mustNotRemove("store-4", "no listed copy within reach")
		c.Must(c.Operator().RemoveAcceptingLoss(context.Background(), "store-4"))
	})
}

func TestOldFilesOutliveTheRemovalOfAStoreThatStoppedDuringTheirRescue(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		m, content := drainEmptiedAnchor(c)
		m.mountUpTo(4)
		c.Sleep(10 * time.Second)
		c.CutPower("store-4")
		c.Sleep(20 * time.Second)
		if c.Carry = nil; c.Operator().Remove(context.Background(), "store-4") != nil {
			c.Start("store-4")
		}
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(anchored), content), "the file has changed")
	})
}

// Two of the file's copies lie on wrong folders. The third store has got its real disk back, and not yet its copy.
func TestBesideAMarkedFolderARemovalWaitsForFullRedundancy(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		m, content := drainEmptiedAnchor(c)
		m.mountUpTo(1)
		c.Sleep(time.Minute)
		m.mustNotRemove("store-4", "lack a copy")
		c.Carry = nil
		m.removeWithin(2*time.Minute, "store-4")
		c.CutPower("store-4")
		m.mountUpTo(3)
		c.Check(bytes.Equal(c.Read(anchored), content), "the file has changed")
	})
}

func TestAcceptingALossGivesUpNothingThatCanBeSaved(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		ctx := context.Background()
		mounts{Cluster: c}.pack(anchored, noise(1000))
		c.Sleep(2 * time.Minute)
		leaving := c.Stores(anchored)[0]
		c.Check(c.Operator().RemoveAcceptingLoss(ctx, leaving) != nil, "a store in service was removed")
		failFetches(c)
		c.Must(c.Operator().Drain(ctx, leaving))
		c.Sleep(20 * time.Second)
		c.Check(c.Operator().RemoveAcceptingLoss(ctx, leaving) != nil, "a store was removed that could still hand over its copy")
		c.CutPower(leaving)
		c.Sleep(20 * time.Second)
		c.Check(c.Operator().Remove(ctx, leaving) != nil, "a store with a copy was removed")
		c.Must(c.Operator().RemoveAcceptingLoss(ctx, leaving))
		c.Sleep(20 * time.Second)
		c.Check(!c.Healthy(), "the status overlooks the copy on the removed store")
		c.Carry = nil
		c.Until("a repair", 2*time.Minute, c.Healthy)
		c.Check(!slices.Contains(c.Stores(anchored), leaving), "the file lies on %v", c.Stores(anchored))
	})
}
