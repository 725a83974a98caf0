package backup_test

import (
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

func TestARestoreSetsAQuotaLastEvenIfItWasInterrupted(t *testing.T) {
	c, bucket := begin(t)
	var buckets *restore.Buckets
	for range 2 {
		buckets = restore.NewBuckets(c)
		_, err := buckets.Make(t.Context(), bucket, []byte(`{"rules": [], "trash_seconds": 5, "quota_bytes": 7}`), restore.Keep)
		must(t, err)
		shared.Get(t).WaitUsage(t, bucket, client.Usage{})
	}
	must(t, buckets.SetQuotas(t.Context()))
	shared.Get(t).WaitUsage(t, bucket, client.Usage{QuotaBytes: 7})
}
