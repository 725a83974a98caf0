package buckets_test

import (
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/rig"
)

func TestOnlyTheRootGroupDeniesABucket(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Sleep(3 * time.Second)
		c.Must(putLogs(c))
		c.Must(expect(c.Buckets.FindCached(t.Context(), "other"), files.ErrNoSuchBucket))
		c.Until("a kept roster with the bucket", 3*time.Second, func() bool { return c.Meta.CachedRoster().HasBucket("logs") })

		c.Isolate("gateway-1")
		c.Must(c.Buckets.FindCached(t.Context(), "logs"))
		err := c.Buckets.FindCached(t.Context(), "other")
		c.Check(err != nil && !errors.Is(err, files.ErrNoSuchBucket), "a gateway that is cut off says: %v", err)
	})
}

func TestAKnownBucketIsFoundWhileTheRootGroupIsAway(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(putLogs(c))
		c.Isolate("gateway-1")
		for range 30 {
			c.Must(c.Buckets.FindUnlessCutOff(t.Context(), "logs"))
			c.Sleep(700 * time.Millisecond)
		}
	})
}
