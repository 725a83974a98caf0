package repack_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// The backlog is 64 rounds, each of which waits for half a dozen round trips. Users write meanwhile, so the repacker must spare the disks.
func TestADistantRepackerWaitsForManyRoundTripsAtOnce(t *testing.T) {
	const shards, count, roundTrip = 16, 16 * 4 * 128, 150 * time.Millisecond
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: shards}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.DelayFrom("repacker-1", roundTrip)
		writing := true
		c.Runtime.Go(func() {
			for ; writing; c.Sleep(time.Second / 2) {
				task.Each(c.Runtime, shards, shards, func(i int) { c.Must(c.Append(c.NameIn(uint32(i+1)), []byte{1})) })
			}
		})
		task.Each(c.Runtime, count, 512, func(i int) { c.Must(c.Append(fmt.Sprint("default/many/", i), []byte{1})) })
		latest := 0.0
		c.Until("the repacks", 2*catalog.RepackDelay, func() bool {
			status := c.Inspector.Status(ctx).Repack
			latest = max(latest, status.OverdueSeconds)
			return status.Committed >= count
		})
		writing = false
		c.Check(latest < 45*roundTrip.Seconds(), "a repack was %.1f s late", latest)
	})
}
