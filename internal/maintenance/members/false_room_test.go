package members_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// The only shard is down, and the root group is not.
func TestADrainIsRefusedForLackOfRoomThoughNoRecordCanBeRead(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 2, Stores: 4}, func(c *rig.Cluster) {
		fill(c, 20)
		c.Sleep(time.Minute)
		c.Overhear = func(_ string, _, response rpc.Message) {
			if report, ok := response.(*inspect.Report); ok {
				report.FreeBytes = 1 << 20
			}
		}
		c.CutPower("meta-2")
		err := c.Operator().Drain(context.Background(), "store-1")
		c.Check(errors.Is(err, members.ErrRefused), "the drain got: %v", err)
	})
}

// drawCopies has one of nine stores with equal disks falsify its reports, and checks what it then holds.
func drawCopies(t *testing.T, falsify func(*inspect.Report), diskBytes int64) {
	t.Helper()
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Stores: 9, Shards: 2}, func(c *rig.Cluster) {
		liar := c.Meta.Roster().Node("store-9").Incarnation
		c.Overhear = func(_ string, _, response rpc.Message) {
			if report, ok := response.(*inspect.Report); ok {
				if report.FreeBytes = max(diskBytes-report.StoredBytes, 0); report.Incarnation == liar {
					falsify(report)
				}
			}
		}
		fill(c, 45)
		c.Sleep(5 * time.Minute)
		c.Overhear = nil
		const share = 45 * 3 * (2 << 20) / 9
		held := member(c, "store-9").StoredBytes
		c.Check(held < share*3/2, "it holds %d bytes, and its share is %d", held, share)
	})
}

// Its disk is like the others'. It keeps what it is given, and says that it has nothing.
func TestAStoreThatClaimsToBeEmptyGetsNoMoreThanItsShare(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 9}, func(c *rig.Cluster) {
		liar := c.Meta.Roster().Node("store-9").Incarnation
		c.Overhear = func(_ string, _, response rpc.Message) {
			if report, ok := response.(*inspect.Report); ok && report.Incarnation == liar {
				report.StoredBytes = 0
			}
		}
		fill(c, 45)
		c.Sleep(15 * time.Minute)
		c.Overhear = nil
		held := member(c, "store-9").StoredBytes
		other := (c.Inspector.Status(context.Background()).StoredBytes - held) / 8 // Writes are placed by lot, so a single store may have few.
		c.Check(held < other*3/2, "it holds %d bytes, and an honest store %d on average", held, other)
	})
}

func TestAStoreThatClaimsToBeHugeGetsNoMoreThanItsShare(t *testing.T) {
	t.Parallel()
	drawCopies(t, func(report *inspect.Report) { report.StoredBytes, report.FreeBytes = 0, 1<<50 }, 1<<30)
}

// The others are nine tenths full.
func TestAStoreThatClaimsRoomBesideFullOnesGetsNoMoreThanItsShare(t *testing.T) {
	knownbug.Open(t, "store-draws-others-copies")
	drawCopies(t, func(report *inspect.Report) { report.FreeBytes = 1 << 50 }, 33<<20)
}

// It tells the truth about its disk, and whoever runs it empties that now and then.
func TestAStoreThatKeepsLosingItsCopiesSeesNoMoreThanItsShare(t *testing.T) {
	knownbug.Open(t, "store-draws-others-copies")
	rig.Play(t, rig.Shape{Stores: 9, Shards: 2}, func(c *rig.Cluster) {
		fill(c, 45)
		c.Sleep(5 * time.Minute)
		share, seen := len(c.Copies("store-9")), map[string]bool{}
		for range 6 {
			for _, file := range c.Copies("store-9") {
				slab, _, _ := strings.Cut(file, "-")
				seen[slab] = true
			}
			c.CutPower("store-9")
			c.Wipe("store-9")
			c.Sleep(2 * time.Minute) // Otherwise it would get the same slabs back.
			c.Start("store-9")
			c.Sleep(5 * time.Minute)
		}
		c.Check(len(seen) < share*3/2, "it has seen %d slabs, and its share is %d", len(seen), share)
	})
}
