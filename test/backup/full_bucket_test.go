package backup_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup"
	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/test/testcluster"
)

func TestAPruneInAFullBucketSaysHowMuchRoomItNeeds(t *testing.T) {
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
	shared.Get(t).WaitFull(t, bucket)
	plan, err := archive.PlanPrune(ctx, backup.Retention{Last: 1})
	must(t, err)
	_, err = archive.Prune(ctx, plan)
	var needed int64
	if _, scanErr := fmt.Sscanf(fmt.Sprint(err), "a prune must store %d bytes", &needed); scanErr != nil || needed > mib {
		t.Fatalf("the prune ends with %v", err)
	}
	if points, err := archive.Points(ctx); err != nil || len(points) != 2 {
		t.Fatalf("it has left the points %v: %v", points, err)
	}

	var used int64
	for file, err := range service.List(ctx, bucket, "") {
		must(t, err)
		used += file.Size
	}
	must(t, service.ChangeBucketSettings(ctx, bucket, client.BucketSettings{QuotaBytes: new(used + needed)}))
	testcluster.Eventually(t, testcluster.Timeout, func() error { // The shards take a moment to see that there is room.
		_, err := archive.Prune(ctx, plan)
		return err
	})
	if points, err := archive.Points(ctx); err != nil || len(points) != 1 {
		t.Fatalf("with that room it has left the points %v: %v", points, err)
	}
}
