package reclaim_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

// A file of one short record is packed as it is, and so takes several times what it took when it was staged.
func TestPrimedRecordsLeaveRoomForTheirRepack(t *testing.T) {
	t.Parallel()
	fillWithPrimedRecords(t, func(*rig.Cluster, int) {})
}

func TestARestartedStoreStillLeavesRoomForTheRepackOfPrimedRecords(t *testing.T) {
	t.Parallel()
	fillWithPrimedRecords(t, func(c *rig.Cluster, round int) {
		if round%8 == 7 {
			for i := range 3 {
				c.CutPower(fmt.Sprint("store-", i+1))
				c.Start(fmt.Sprint("store-", i+1))
			}
			c.Sleep(3 * time.Second)
		}
	})
}

func fillWithPrimedRecords(t *testing.T, afterRound func(c *rig.Cluster, round int)) {
	t.Helper()
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		ctx := context.Background()
		for i := range 3 {
			c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = 4 << 20
		}
		c.Must(c.Repacker.Pause(ctx))
		for round, full := 0, false; !full; round++ {
			batch := make([]files.Append, 200)
			for i := range batch {
				batch[i] = files.Append{Name: fmt.Sprint("default/", round, "-", i), Data: c.LogRecord(500)}
			}
			err := c.Files.AppendAll(ctx, batch)[0].Err
			full = errors.Is(err, chunks.ErrNoSpace)
			c.Check(err == nil || full, "%v", err)
			c.Sleep(100 * time.Millisecond)
			afterRound(c, round)
		}
		c.Sleep(5 * time.Second)
		status := c.Inspector.Status(ctx)
		c.Check(status.CompressionSavedBytes > status.LogicalBytes/2, "few records are primed: %+v", status)
		free := c.Disks["store-1"].CapacityBytes - c.Disks["store-1"].UsedBytes()
		c.Check(free > status.LogicalBytes, "%d bytes are free, and the repack needs %d", free, status.LogicalBytes)
		c.Must(c.Repacker.Resume(ctx))
		c.Until("an empty backlog", 10*time.Minute, func() bool { return c.Inspector.Status(ctx).Repack.BacklogFiles == 0 })
	})
}
