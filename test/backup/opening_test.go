package backup_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup"
	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/test/testcluster"
)

func TestAPrefixThatIsOpenedDuringARoundIsPublicOnlyInTheNext(t *testing.T) {
	t.Parallel()
	c, ctx := connect(t, testcluster.Start(t, small)), t.Context()
	secret := c.File("default", "site/passwords")
	wrote(t)(secret.Put(ctx, strings.NewReader("secret")))
	archive, err := backup.OpenOrCreate(ctx, store.Folder(t.TempDir()), nil)
	must(t, err)
	open := sync.OnceValue(func() error {
		if err := secret.Delete(ctx); err != nil {
			return err
		}
		return c.ChangeBucketSettings(ctx, "default", client.BucketSettings{PublicPrefixes: []string{"site/"}})
	})
	job := &backup.Job{Archive: archive, Client: c, RetryFor: time.Minute, SkipIdle: true, Warn: func(error) {}, Progress: func(int64) { _ = open() }}
	for _, isNext := range []bool{false, true} {
		_, err := job.Round(ctx)
		must(t, err)
		point, err := archive.Point(ctx, time.Time{})
		must(t, err)
		if all := point.Select(""); strings.Contains(string(all.Buckets["default"]), "site/") != isNext || (all.Bytes == 0) != isNext {
			t.Errorf("a point has %d bytes and %s", all.Bytes, all.Buckets["default"])
		}
	}
	must(t, open())
}
