package repair_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/knownbug"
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
	c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
		if _, isFetch := message.(*store.FetchRequest); isFetch {
			return context.DeadlineExceeded
		}
		return nil
	}
	return m, content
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
		m.removeWithin(30*time.Second, "store-4")
	})
}

func TestOldFilesOutliveTheRemovalOfAStoreThatStoppedDuringTheirRescue(t *testing.T) {
	knownbug.Open(t, "wrong-folders-hours-apart")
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
