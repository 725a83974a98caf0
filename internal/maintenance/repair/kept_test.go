package repair_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/test/rig"
)

// The store was drained while it was away, and comes back with the last honest copy.
func TestADrainedStoreIsNotRemovedWithARestoredCopy(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1, Stores: 6}, func(c *rig.Cluster) {
		ctx := context.Background()
		content, record := forgeable(c, entry.Tier_TIER_HOT)
		c.Must(c.Repacker.Pause(ctx))
		forge(c, record, 0)
		honest := repairUnconfirmed(c, record)[0]
		c.Must(c.Operator().Drain(ctx, honest))
		c.Sleep(30 * time.Second)
		c.Start(honest)
		c.Until("a restored copy", time.Minute, func() bool {
			c.Sleep(time.Second)
			return slices.Contains(recordOfLastSlab(c, forgedName).Stores(), honest)
		})
		for range 20 {
			err := c.Operator().Remove(ctx, honest)
			c.Check(errors.Is(err, members.ErrRefused), "removing it gave %v", err)
			c.Sleep(time.Second)
		}
		c.Must(c.Repacker.Resume(ctx))
		c.Until("the removal", 10*time.Minute, func() bool {
			c.Sleep(5 * time.Second)
			return c.Operator().Remove(ctx, honest) == nil
		})
		c.CutPower(honest)
		wantEveryRange(c, content)
	})
}
