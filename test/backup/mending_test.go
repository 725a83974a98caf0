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

func startLastRelease(t *testing.T) *testcluster.Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("builds an earlier commit")
	}
	options := small
	options.Program = testcluster.LastRelease(t)
	return testcluster.Start(t, options)
}

func installPresent(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	present := testcluster.Binary(t)
	for _, node := range cluster.Nodes {
		node.Install(t, present)
		cluster.WaitHealthy(t)
	}
	cluster.UseProgram(present)
}

// startWithIncompleteRecords runs the last release, which forgets the first rule of live/done/log, and the bucket of archive/shared.
func startWithIncompleteRecords(t *testing.T) *testcluster.Cluster {
	t.Helper()
	cluster := startLastRelease(t)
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
	cluster, place := startWithIncompleteRecords(t), t.TempDir()
	installPresent(t, cluster)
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
	t.Parallel()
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

// startWithGuests has two files of two hours with a name in a bucket of a day. Only archive/moved has got there by a rename.
func startWithGuests(t *testing.T) *testcluster.Cluster {
	t.Helper()
	cluster := startLastRelease(t)
	c, ctx, done := connectAsAdmin(t, cluster), t.Context(), wrote(t)
	must(t, c.PutBucketDocument(ctx, "live", liveRules("7200")))
	must(t, c.PutBucketDocument(ctx, "archive", []byte(`{"rules": [{"ttl_seconds": 86400}]}`)))
	for _, key := range []string{"new/a", "new/b", "permanent"} {
		done(c.File("live", key).Put(ctx, strings.NewReader(key)))
	}
	done(c.File("live", "new/a").Link(ctx, c.File("live", "new/second")))
	done(c.File("live", "new/second").Rename(ctx, c.File("archive", "moved")))
	done(c.File("live", "new/b").Link(ctx, c.File("archive", "linked")))
	done(c.File("live", "permanent").Link(ctx, c.File("archive", "permanent")))
	must(t, c.File("live", "permanent").Delete(ctx))
	return cluster
}

func TestAGuestNameInAnOldCopyKeepsAFileButDoesNotEndIt(t *testing.T) {
	t.Parallel()
	cluster, place := startWithGuests(t), t.TempDir()
	backUp(t, cluster, place)
	for _, command := range [][]string{{"restore", place}, {"restore", place, "--prefix", "archive/"}, {"sync", "--from", filepath.Join(cluster.Dir, "cluster.json")}} {
		copied := cluster.Beside(t, small)
		for range 2 {
			wantExit(t, copied, 0, command...)
		}
		c := connectAsAdmin(t, copied)
		must(t, c.PutBucketDocument(t.Context(), "archive", []byte(`{"rules": [{"ttl_seconds": 3600, "existing": true}]}`)))
		for name, ttl := range map[string]time.Duration{"archive/moved": 24 * time.Hour, "archive/permanent": 0} {
			if life := describe(t, c, name).Lifetime; life.TTL != ttl {
				t.Errorf("after %v, %s has %+v", command, name, life)
			}
		}
	}
}

func TestAnOldPointLeavesTheFilesThatTheirOwnClusterHasMended(t *testing.T) {
	t.Parallel()
	cluster, place := startWithGuests(t), t.TempDir()
	backUp(t, cluster, place)
	installPresent(t, cluster)
	wantExit(t, cluster, 0, "upgrade", "finish")
	c, ids := connectAsAdmin(t, cluster), map[string]uint64{}
	for _, name := range []string{"archive/moved", "archive/linked", "archive/permanent"} {
		file, _ := export(t, c, name)
		ids[name] = file.FileID
	}
	wantExit(t, cluster, 0, "restore", place, "--overwrite")
	for name, id := range ids {
		if file, _ := export(t, c, name); file.FileID != id {
			t.Errorf("%s was replaced, and has %+v", name, file.Description)
		}
	}
}

func TestAPlainLinkFromAnOldBackupKeepsNoFile(t *testing.T) {
	knownbug.Open(t, "upgrade-keeps-some-renamed-files-too-long")
	cluster, place := startWithGuests(t), t.TempDir()
	backUp(t, cluster, place)
	restored := cluster.Beside(t, small)
	wantExit(t, restored, 0, "restore", place)
	if life := describe(t, connectAsAdmin(t, restored), "archive/linked").Lifetime; life.TTL != 2*time.Hour {
		t.Errorf("the file has %+v", life)
	}
}

func TestALastGoodVersionFromBeforeTheFinishIsMended(t *testing.T) {
	t.Parallel()
	cluster := startWithIncompleteRecords(t)
	places := map[string][]string{t.TempDir(): nil, t.TempDir(): {"--full"}}
	for place := range places {
		backUp(t, cluster, place)
	}
	installPresent(t, cluster)
	wantExit(t, cluster, 0, "upgrade", "finish")
	cluster.PauseRepack(t)
	c := connectAsAdmin(t, cluster)
	for _, file := range []client.File{c.File("live", "done/log"), c.File("archive", "shared")} {
		rotten := testcluster.Content(file.String(), 100)
		wrote(t)(file.Append(t.Context(), rotten))
		loseBytes(t, cluster, rotten)
	}
	for place, flags := range places {
		wantExit(t, cluster, 10, append([]string{"backup", place, "--retry-for", "2m"}, flags...)...)
		restored := cluster.Beside(t, small)
		if said := wantExit(t, restored, 8, "restore", place); !strings.Contains(said, "live/done/log") || !strings.Contains(said, "archive/shared") {
			t.Fatalf("both files should have lost bytes: %s", said)
		}
		wantFirstRuleFollowed(t, connectAsAdmin(t, restored))
		wantSharedFileKept(t, restored)
	}
}

func TestAMovedNameThatIsRestoredBeforeTheFinishKeepsItsFileAfterIt(t *testing.T) {
	knownbug.Open(t, "old-copy-takes-a-moved-name-for-a-link")
	cluster, place, options := startWithGuests(t), t.TempDir(), small
	backUp(t, cluster, place)
	options.Program = testcluster.LastRelease(t)
	restored := cluster.Beside(t, options)
	installPresent(t, restored)
	wantExit(t, restored, 0, "restore", place, "--prefix", "archive/")
	wantExit(t, restored, 0, "upgrade", "finish")
	if moved := describe(t, connectAsAdmin(t, restored), "archive/moved"); moved.Lifetime.TTL != 24*time.Hour {
		t.Errorf("the file has %+v", moved)
	}
}
