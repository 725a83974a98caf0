package members_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/test/rig"
)

// The stores have room for the stripes, but not for copies of twice their size.
func TestARacksOutageDuringADrainDoesNotFillTheCluster(t *testing.T) {
	t.Parallel()
	rack := []string{"store-2", "store-5"}
	for name, outage := range map[string]time.Duration{"control": 0, "for five minutes": 5 * time.Minute, "for a quarter of an hour": 15 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 7, Racks: 3}, func(c *rig.Cluster) {
				ctx, check := context.Background(), fill(c, 24)
				c.Must(c.Buckets.SetRules(ctx, buckets.Call{Bucket: "default"}, []*entry.Rule{{ColdAfter: int64(time.Minute)}}))
				c.Until("the stripes", 20*time.Minute, func() bool {
					status := c.Inspector.Status(ctx)
					return status.Cold.StripedBytes == 48<<20 && status.StoredBytes < 80<<20
				})
				for i := range 7 {
					c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = 20 << 20
				}
				c.Must(c.Operator().Drain(ctx, "store-1"))
				rack := rack
				if outage == 0 {
					rack = nil
				}
				for _, store := range rack {
					c.CutPower(store)
				}
				c.Sleep(outage)
				for _, store := range rack {
					c.Start(store)
				}
				c.Sleep(30 * time.Minute)
				check()
				drained, err := member(c, "store-1"), c.Append("default/new", []byte("x"))
				if drained.State != members.Drained || err != nil {
					t.Errorf("after half an hour the drain has %d copies left, the stores hold %d MiB, and an append gets: %v",
						drained.CopiesLeft, c.Inspector.Status(ctx).StoredBytes>>20, err)
				}
			})
		})
	}
}
