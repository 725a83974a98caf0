package members_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Without store-1, each slab needs a copy on store-4. The free space of the other two is of no use.
func TestADrainIsRefusedIfTheOnlyStoreThatMayTakeItsCopiesLacksTheRoom(t *testing.T) {
	knownbug.Open(t, "drain-without-room-stops-writes")
	for name, smallBytes := range map[string]int64{"control, store-4 has room": 1 << 30, "store-4 is too small": 24 << 20} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
				ctx := context.Background()
				for name, disk := range map[string]int64{"store-1": 1 << 30, "store-2": 1 << 30, "store-3": 1 << 30, "store-4": smallBytes} {
					c.Disks[name].CapacityBytes = disk
				}
				fill(c, 20)
				c.Sleep(5 * time.Minute)
				c.Must(c.Append("default/log", []byte("before")))
				err := c.Operator().Drain(ctx, "store-1")
				if errors.Is(err, members.ErrRefused) && smallBytes < 40<<20 {
					return
				}
				c.Must(err)
				c.Sleep(20 * time.Minute)
				if drained := member(c, "store-1"); drained.State != members.Drained {
					t.Errorf("the drain was accepted, and after 20 minutes %d copies are left", drained.CopiesLeft)
				}
				if err := c.Append("default/log", []byte("after")); err != nil {
					t.Errorf("the drain has stopped all writes: %v", err)
				}
			})
		})
	}
}
