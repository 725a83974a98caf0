package backup_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func connectAsAdmin(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	described, err := client.LoadCluster(filepath.Join(cluster.Dir, "cluster.json"))
	must(t, err)
	described.Token = described.AdminToken
	c, err := client.New(described, client.Options{})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestCopiesHaveAllThatDecidesTheirFilesLives(t *testing.T) {
	t.Parallel()
	cluster, place, ctx := testcluster.Start(t, small), t.TempDir(), t.Context()
	c, done, restored, synced := connectAsAdmin(t, cluster), wrote(t), cluster.Beside(t, small), cluster.Beside(t, small)
	must(t, c.PutBucketDocument(ctx, "live", []byte(`{"trash_seconds": 3600, "rules": [
		{"prefix": "", "ttl_seconds": 3600, "ttl_anchor": "modified"}, {"prefix": "hold/", "ttl_seconds": 86400, "ttl_anchor": "created"}]}`)))
	must(t, c.PutBucketDocument(ctx, "archive", []byte(`{}`)))
	for _, key := range []string{"moved", "shared", "held"} {
		done(c.File("live", key).Put(ctx, strings.NewReader(key)))
	}
	done(c.File("live", "moved").Link(ctx, c.File("archive", "moved")))
	done(c.File("live", "shared").Link(ctx, c.File("archive", "shared")))
	must(t, c.File("live", "shared").Delete(ctx))
	backUp(t, cluster, place)
	wantExit(t, restored, 0, "restore", place, "--prefix", "archive/shared")
	if file, _ := export(t, connect(t, restored), "archive/shared"); file.Lifetime.TTL != time.Hour {
		t.Errorf("restored without its own bucket, a file has %+v", file.Lifetime)
	}
	copyAll := func() {
		backUp(t, cluster, place)
		wantExit(t, restored, 0, "restore", place, "--overwrite")
		wantExit(t, synced, 0, "sync", "--from", filepath.Join(cluster.Dir, "cluster.json"), "--overwrite", "--quick")
	}
	copyAll()
	// The names and the bytes end up as they were.
	done(c.File("live", "moved").Link(ctx, c.File("live", "latest")))
	done(c.File("live", "latest").Rename(ctx, c.File("archive", "moved")))
	done(c.File("live", "held").Rename(ctx, c.File("live", "hold/held")))
	done(c.File("live", "hold/held").Rename(ctx, c.File("live", "held")))
	copyAll()
	for _, copied := range []*client.Client{c, connect(t, restored), connect(t, synced)} {
		if file, _ := export(t, copied, "archive/moved"); !slices.Equal(file.RulingNames, []string{"archive/moved"}) {
			t.Errorf("the renamed file has %+v", file.Description)
		}
		if file, _ := export(t, copied, "live/held"); file.Lifetime.LeastLife != 24*time.Hour {
			t.Errorf("the held file has %+v", file.Lifetime)
		}
		must(t, copied.File("archive", "shared").Delete(ctx))
		var trash []string
		for file, err := range copied.Trash(ctx, "live", "shared") {
			must(t, err)
			trash = append(trash, file.Key)
		}
		if len(trash) != 1 {
			t.Errorf("the trash has %q", trash)
		}
	}
}

func TestARestoreMakesNoPrivateFilePublic(t *testing.T) {
	t.Parallel()
	cluster, closed, open, ctx := testcluster.Start(t, small), t.TempDir(), t.TempDir(), t.Context()
	c := connect(t, cluster)
	secret, anyone := c.File("default", "www/secret"), testcluster.Endpoint{URL: cluster.Gateways[0]}
	wrote(t)(secret.Put(ctx, strings.NewReader("earlier")))
	backUp(t, cluster, closed)
	must(t, secret.Delete(ctx))
	must(t, c.PutBucketDocument(ctx, "default", []byte(`{"public_prefixes": ["www/"]}`)))
	backUp(t, cluster, open)
	wantExit(t, cluster, 1, "restore", closed)
	anyone.Do(t, "GET", "/v1/files/default/www/secret", nil).Want(t, 404)

	must(t, c.PutBucketDocument(ctx, "default", []byte(`{"public_prefixes": []}`)))
	wrote(t)(secret.Put(ctx, strings.NewReader("later")))
	wantExit(t, cluster, 1, "restore", open, "--overwrite")
	anyone.Do(t, "GET", "/v1/files/default/www/secret", nil).Want(t, 401)
	must(t, secret.Delete(ctx))
	wantExit(t, cluster, 0, "restore", open, "--overwrite")
	anyone.Do(t, "GET", "/v1/files/default/www/secret", nil).Want(t, 404)
}

func TestARestoreDemandsNoTrashThatHasBeenEnded(t *testing.T) {
	t.Parallel()
	cluster, place, ctx := testcluster.Start(t, small), t.TempDir(), t.Context()
	c, done := connectAsAdmin(t, cluster), wrote(t)
	must(t, c.PutBucketDocument(ctx, "live", []byte(`{"trash_seconds": 3600}`)))
	first, link := c.File("live", "a"), c.File("default", "a")
	done(first.Put(ctx, strings.NewReader("content")))
	done(first.Link(ctx, link))
	must(t, first.Delete(ctx))
	backUp(t, cluster, place)
	must(t, c.PutBucketDocument(ctx, "live", []byte(`{"trash_seconds": 0}`)))
	must(t, link.Delete(ctx))
	wantExit(t, cluster, 0, "restore", place)
	cluster.Admin(0).Do(t, "GET", "/v1/files/default/a", nil).Want(t, 200).WantBody(t, []byte("content"))
}

func TestARenameIsCopiedIntoARestoredCluster(t *testing.T) {
	t.Parallel()
	cluster, place, ctx := testcluster.Start(t, small), t.TempDir(), t.Context()
	c, restored := connect(t, cluster), cluster.Beside(t, small)
	for _, key := range []string{"staged", "index"} {
		wrote(t)(c.File("default", key).Put(ctx, strings.NewReader(key)))
	}
	backUp(t, cluster, place)
	wantExit(t, restored, 0, "restore", place)
	wrote(t)(c.File("default", "staged").Rename(ctx, c.File("default", "index")))
	wantExit(t, restored, 0, "sync", "--from", cluster.Dir, "--overwrite", "--delete", "--quick")
	if _, content := export(t, connect(t, restored), "default/index"); string(content) != "staged" {
		t.Errorf("the copy has %q", content)
	}
}
