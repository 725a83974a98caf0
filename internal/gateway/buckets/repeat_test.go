package buckets_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestARepeatIsKnownByWhatWasSent(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		put := func(key string, sent []byte, ttl time.Duration) error {
			rules := []*entry.Rule{{Expiry: &entry.Expiry{Ttl: int64(ttl), Anchor: entry.Anchor_ANCHOR_MODIFIED}}}
			return c.Buckets.Put(context.Background(), buckets.Call{Bucket: "logs", IdempotencyKey: key, Sent: sent}, rules)
		}
		c.Must(put("new", []byte("text"), time.Hour))
		c.Must(put("new", []byte("text"), 2*time.Hour)) // Another release makes other rules of the same text.
		err := put("new", []byte("other text"), 3*time.Hour)
		c.Check(errors.Is(err, files.ErrKeyReused), "another text got %v", err)

		c.Must(put("old", nil, time.Hour)) // The last release leaves the fingerprint of the rules.
		c.Must(put("old", []byte("text"), time.Hour))
	})
}

func TestNoDeleteOfABucketLandsAfterItsRepeatWasRefused(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, call := context.Background(), buckets.Call{Bucket: "logs", IdempotencyKey: "key"}
		c.Must(c.Buckets.Put(ctx, buckets.Call{Bucket: "logs"}, nil))
		c.Must(c.Append("logs/a", []byte("line")))
		first := c.Abandoned()
		c.Check(errors.Is(c.Buckets.Delete(ctx, call), buckets.ErrNotEmpty), "the repeat was not refused")
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: "logs/a"})
		c.Must(err)
		err = c.Buckets.Delete(first, call)
		c.Check(errors.Is(err, meta.ErrSuperseded) && c.Buckets.Find(ctx, "logs") == nil, "the first attempt got %v", err)
		c.Must(c.Buckets.Delete(ctx, call))
	})
}
