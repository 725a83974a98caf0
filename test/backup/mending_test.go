package backup_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

func liveRules(firstTTL string) []byte {
	return []byte(`{"trash_seconds": 7200, "ingest_key": "done/log", "rules": [
		{"prefix": "new/", "ttl_seconds": ` + firstTTL + `}, {"prefix": "done/", "ttl_seconds": 3600, "ttl_anchor": "modified"}]}`)
}

// startWithIncompleteRecords runs the last release, which forgets the first rule of live/done/log, and the bucket of archive/shared.
func startWithIncompleteRecords(t *testing.T) *testcluster.Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("builds an earlier commit")
	}
	options := small
	options.Program = testcluster.LastRelease(t)
	cluster := testcluster.Start(t, options)
	c, ctx, done := connectAsAdmin(t, cluster), t.Context(), wrote(t)
	must(t, c.PutBucketDocument(ctx, "live", liveRules("7200")))
	must(t, c.PutBucketDocument(ctx, "archive", []byte(`{}`)))
	done(c.File("live", "new/log").Put(ctx, strings.NewReader("{}\n")))
	done(c.File("live", "new/log").Rename(ctx, c.File("live", "done/log")))
	cluster.Gateway(0).Do(t, "POST", "/v1/ingest/live", []byte(`{"service": "web"}`)).Want(t, 200)
	done(c.File("live", "shared").Put(ctx, strings.NewReader("shared")))
	done(c.File("live", "shared").Link(ctx, c.File("archive", "shared")))
	must(t, c.File("live", "shared").Delete(ctx))
	return cluster
}

func wantFirstRuleFollowed(t *testing.T, c *client.Client) {
	t.Helper()
	must(t, c.PutBucketDocument(t.Context(), "live", liveRules("86400")))
	if file, _ := export(t, c, "live/done/log"); file.Lifetime.TTL != 24*time.Hour || !file.Lifetime.Ingested {
		t.Errorf("the log has %+v", file.Lifetime)
	}
}

func wantSharedFileKept(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	wantExit(t, cluster, 0, "rm", "archive/shared")
	wantExit(t, cluster, 0, "trash", "restore", "archive/shared")
	if said := wantExit(t, cluster, 0, "cat", "archive/shared"); said != "shared" {
		t.Errorf("the trash had %q", said)
	}
}

func TestAnUpgradeMendsIncompleteRecordsAndABackupKeepsThat(t *testing.T) {
	t.Parallel()
	cluster, place, present := startWithIncompleteRecords(t), t.TempDir(), testcluster.Binary(t)
	for _, node := range cluster.Nodes {
		node.Install(t, present)
		cluster.WaitHealthy(t)
	}
	cluster.UseProgram(present)
	wantExit(t, cluster, 0, "upgrade", "finish")
	backUp(t, cluster, place)
	restored := cluster.Beside(t, small)
	wantExit(t, restored, 0, "restore", place)
	for _, each := range []*testcluster.Cluster{cluster, restored} {
		wantFirstRuleFollowed(t, connectAsAdmin(t, each))
		wantSharedFileKept(t, each)
	}
}

func restoreIncompleteRecords(t *testing.T) *testcluster.Cluster {
	t.Helper()
	cluster, place := startWithIncompleteRecords(t), t.TempDir()
	backUp(t, cluster, place)
	restored := cluster.Beside(t, small)
	wantExit(t, restored, 0, "restore", place)
	return restored
}

func TestAnIngestedLogFromAnOldBackupFollowsItsFirstRule(t *testing.T) {
	t.Parallel()
	wantFirstRuleFollowed(t, connectAsAdmin(t, restoreIncompleteRecords(t)))
}

func TestAFileWithOnlyGuestsFromAnOldBackupGoesToATrash(t *testing.T) {
	t.Parallel()
	wantSharedFileKept(t, restoreIncompleteRecords(t))
}

func TestAFileWithOnlyGuestsGoesToATrashIfItsBucketIsRestoredAlone(t *testing.T) {
	t.Parallel()
	cluster, place := startWithIncompleteRecords(t), t.TempDir()
	backUp(t, cluster, place)
	restored := cluster.Beside(t, small)
	wantExit(t, restored, 0, "restore", place, "--prefix", "archive/")
	wantSharedFileKept(t, restored)
}

func TestACopyOfAnOldClusterMendsIncompleteRecords(t *testing.T) {
	t.Parallel()
	cluster := startWithIncompleteRecords(t)
	copied := cluster.Beside(t, small)
	for range 2 {
		wantExit(t, copied, 0, "sync", "--from", filepath.Join(cluster.Dir, "cluster.json"))
	}
	wantFirstRuleFollowed(t, connectAsAdmin(t, copied))
	wantSharedFileKept(t, copied)
}

func TestALinkedFileThatVersion9HasMovedFollowsItsNewBucketAfterARestore(t *testing.T) {
	knownbug.Open(t, "old-copy-takes-a-moved-name-for-a-link")
	cluster, place := startWithIncompleteRecords(t), t.TempDir()
	c, ctx, done := connectAsAdmin(t, cluster), t.Context(), wrote(t)
	must(t, c.PutBucketDocument(ctx, "archive", []byte(`{"rules": [{"prefix": "moved", "ttl_seconds": 86400}]}`)))
	done(c.File("live", "new/a").Put(ctx, strings.NewReader("a")))
	done(c.File("live", "new/a").Link(ctx, c.File("live", "new/b")))
	done(c.File("live", "new/b").Rename(ctx, c.File("archive", "moved")))
	backUp(t, cluster, place)
	restored := cluster.Beside(t, small)
	wantExit(t, restored, 0, "restore", place)
	if file, _ := export(t, connectAsAdmin(t, restored), "archive/moved"); file.Lifetime.TTL != 24*time.Hour {
		t.Errorf("the file has %+v", file.Lifetime)
	}
}
