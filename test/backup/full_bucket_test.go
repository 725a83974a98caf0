package backup_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup"
	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

func TestABackupInAFullBucketCanBePruned(t *testing.T) {
	knownbug.Open(t, "full-bucket-cannot-be-pruned")
	service, bucket := begin(t)
	c, ctx, s3 := connect(t, testcluster.Start(t, small)), t.Context(), shared.Get(t).S3
	place, err := store.NewS3(store.Service{Endpoint: s3.Endpoint, Region: "us-east-1", AccessKey: s3.AccessKey, SecretKey: s3.SecretKey}, bucket)
	must(t, err)
	archive, err := backup.OpenOrCreate(ctx, place, nil)
	must(t, err)
	job := &backup.Job{Archive: archive, Client: c, RetryFor: time.Minute, Warn: func(error) {}}
	for _, seed := range []string{"first", "second"} {
		wrote(t)(c.File("default", "film").Put(ctx, bytes.NewReader(testcluster.Content(seed, 3*mib))))
		wrote(t)(job.Round(ctx))
	}
	must(t, service.ChangeBucketSettings(ctx, bucket, client.BucketSettings{QuotaBytes: new(int64(5 * mib))}))
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if _, err := service.File(bucket, "probe").Append(ctx, []byte("x")); !errors.Is(err, client.ErrQuotaExceeded) {
			return errors.New("the bucket is not full yet")
		}
		return nil
	})
	plan, err := archive.PlanPrune(ctx, backup.Retention{Last: 1})
	must(t, err)
	wrote(t)(archive.Prune(ctx, plan))
}
