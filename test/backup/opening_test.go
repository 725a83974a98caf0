package backup_test

import (
	"errors"
	"net/http"
	"path/filepath"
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

// afterEach is a transport that calls itself once a request has been answered.
type afterEach func(*http.Request)

func (then afterEach) RoundTrip(r *http.Request) (*http.Response, error) {
	defer then(r)
	return http.DefaultTransport.RoundTrip(r)
}

func TestAPrefixThatIsClosedAndReopenedDuringARoundIsPublicOnlyInTheNext(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, small)
	c, ctx := connect(t, cluster), t.Context()
	secret := c.File("default", "site/passwords")
	publish := func(prefixes ...string) error {
		return c.ChangeBucketSettings(ctx, "default", client.BucketSettings{PublicPrefixes: prefixes})
	}
	must(t, publish("always/", "site/"))
	hide := sync.OnceValue(func() error {
		closeErr := publish("always/")
		_, err := secret.Put(ctx, strings.NewReader("secret"))
		return errors.Join(closeErr, err)
	})
	reopen := sync.OnceValue(func() error { return errors.Join(secret.Delete(ctx), publish("site/", "always/")) })
	gateways, err := client.LoadCluster(filepath.Join(cluster.Dir, "cluster.json"))
	must(t, err)
	watched, err := client.New(gateways, client.Options{Transport: afterEach(func(r *http.Request) {
		if r.URL.Path == "/v1/buckets/default" {
			_ = hide()
		}
	})})
	must(t, err)
	archive, err := backup.OpenOrCreate(ctx, store.Folder(t.TempDir()), nil)
	must(t, err)
	job := &backup.Job{Archive: archive, Client: watched, RetryFor: time.Minute, SkipIdle: true, Warn: func(error) {}, Progress: func(int64) { _ = reopen() }}
	for _, isNext := range []bool{false, true} {
		_, err := job.Round(ctx)
		must(t, err)
		point, err := archive.Point(ctx, time.Time{})
		must(t, err)
		all := point.Select("")
		if settings := string(all.Buckets["default"]); strings.Contains(settings, "site/") != isNext || !strings.Contains(settings, "always/") || (all.Bytes == 0) != isNext {
			t.Errorf("a point has %d bytes and %s", all.Bytes, settings)
		}
	}
	must(t, errors.Join(hide(), reopen()))
}

func TestALastGoodVersionIsPublicOnlyIfItHasBeen(t *testing.T) {
	t.Parallel()
	cluster, place := testcluster.Start(t, small), t.TempDir()
	c, ctx, keys := connect(t, cluster), t.Context(), []string{"always/page", "site/page", "draft"}
	must(t, c.ChangeBucketSettings(ctx, "default", client.BucketSettings{PublicPrefixes: []string{"always/", "www/"}}))
	for _, key := range keys {
		wrote(t)(c.File("default", key).Put(ctx, strings.NewReader("good")))
	}
	backUp(t, cluster, place)
	cluster.PauseRepack(t)
	for _, key := range keys {
		rotten := testcluster.Content(key, 100)
		wrote(t)(c.File("default", key).Put(ctx, strings.NewReader(string(rotten))))
		loseBytes(t, cluster, rotten)
	}
	wrote(t)(c.File("default", "draft").Rename(ctx, c.File("default", "www/page")))
	must(t, c.ChangeBucketSettings(ctx, "default", client.BucketSettings{PublicPrefixes: []string{"always/", "site/", "www/"}}))
	for _, full := range []string{"--full=false", "--full=false", "--full"} {
		said := wantExit(t, cluster, 10, "backup", place, "--retry-for", "2m", full)
		archive, err := backup.OpenOrCreate(ctx, store.Folder(place), nil)
		must(t, err)
		point, err := archive.Point(ctx, time.Time{})
		must(t, err)
		if settings := string(point.Select("").Buckets["default"]); !strings.Contains(settings, `["always/"]`) || !strings.Contains(said, "private") {
			t.Errorf("a point has %s, after %q", settings, said)
		}
	}
}
