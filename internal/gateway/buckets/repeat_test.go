package buckets_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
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
