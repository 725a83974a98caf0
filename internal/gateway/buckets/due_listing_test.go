package buckets_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func TestListingsOfADueFileHoldUpNoOtherBucketWithoutTheRootGroup(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		list := func(bucket string) error {
			_, _, err := c.Files.Browse(t.Context(), files.Listing{Bucket: bucket, Limit: 1000})
			return err
		}
		c.Must(c.Buckets.Put(t.Context(), logs, []*entry.Rule{{Expiry: &entry.Expiry{Ttl: int64(time.Second)}}}))
		c.Must(c.Append("logs/due", []byte("x")))
		root, ended := c.Processes["meta-1"], false
		root.Pause()
		for range 64 {
			c.Runtime.Go(func() {
				for ; !ended; c.Sleep(200 * time.Millisecond) {
					_ = list("logs")
				}
			})
		}
		for range 30 {
			c.Sleep(time.Second)
			c.Must(list("default"))
		}
		c.Must(expect(list("logs"), meta.ErrUnavailable))

		ended = true
		root.Resume()
		c.Until("a listing", 3*time.Second, func() bool { return list("logs") == nil })
	})
}

// Its client may have left, and would not learn of a refusal.
func TestAnAppendToADueFileWaitsForTheRootGroupsReturn(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		c.Must(c.Buckets.Put(t.Context(), logs, []*entry.Rule{{Expiry: &entry.Expiry{Ttl: int64(time.Second)}}}))
		c.Must(c.Append("logs/due", []byte("old")))
		root := c.Processes["meta-1"]
		root.Pause()
		c.Until("an outage", time.Minute, func() bool { return c.Meta.IsDown(roster.RootGroup) })
		c.Runtime.Go(func() {
			c.Sleep(time.Second)
			root.Resume()
		})
		c.Must(c.Append("logs/due", []byte("new")))
	})
}
