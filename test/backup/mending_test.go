package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func liveRules(firstTTL string) []byte {
	return []byte(`{"trash_seconds": 7200, "ingest_key": "done/log", "rules": [
		{"prefix": "new/", "ttl_seconds": ` + firstTTL + `}, {"prefix": "done/", "ttl_seconds": 3600, "ttl_anchor": "modified"}]}`)
}

func startVersion9(t *testing.T) *testcluster.Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("builds an earlier commit")
	}
	options := small
	options.Program = testcluster.ReleaseOfVersion9(t)
	return testcluster.Start(t, options)
}

// startWithIncompleteRecords runs version 9, which forgets the first rule of live/done/log, and the bucket of archive/shared.
func startWithIncompleteRecords(t *testing.T) *testcluster.Cluster {
	t.Helper()
	cluster := startVersion9(t)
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
	for _, from := range []string{"version 9", "an unfinished upgrade to version 10"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			cluster, place := startWithIncompleteRecords(t), t.TempDir()
			if from != "version 9" {
				cluster.Roll(t, testcluster.ReleaseOfVersion10(t))
			}
			cluster.RestartWith(t, testcluster.Binary(t))
			backUp(t, cluster, place)
			restored := cluster.Beside(t, small)
			wantExit(t, restored, 0, "restore", place)
			for _, each := range []*testcluster.Cluster{cluster, restored} {
				wantFirstRuleFollowed(t, connectAsAdmin(t, each))
				wantSharedFileKept(t, each)
			}
		})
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
	cluster := startVersion9(t)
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
	cluster.RestartWith(t, testcluster.Binary(t))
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

// No description from before version 10 shows whether a link was renamed, so the longer rule counts until the file gets an expiry of its own.
func TestAPlainLinkFromAnOldBackupKeepsItsFile(t *testing.T) {
	t.Parallel()
	cluster, place := startWithGuests(t), t.TempDir()
	backUp(t, cluster, place)
	restored := cluster.Beside(t, small)
	wantExit(t, restored, 0, "restore", place)
	if life := describe(t, connectAsAdmin(t, restored), "archive/linked").Lifetime; life.TTL != 24*time.Hour {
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
	cluster.RestartWith(t, testcluster.Binary(t))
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

func TestAClusterBeforeVersion10IsNeitherCopiedIntoNorBackedUp(t *testing.T) {
	t.Parallel()
	cluster, place := startWithGuests(t), t.TempDir()
	backUp(t, cluster, place)
	target, commands := startVersion9Beside(t, cluster), [][]string{
		{"restore", place, "--prefix", "archive/"}, {"sync", "--from", cluster.Dir}, {"backup", t.TempDir()},
	}
	for _, program := range []string{testcluster.ReleaseOfVersion9(t), testcluster.ReleaseOfVersion10(t)} {
		target.RestartWith(t, program)
		target.UseProgram(testcluster.Binary(t)) // Only as the command line.
		for _, command := range commands {
			if said := wantExit(t, target, 1, command...); !strings.Contains(said, "quarry upgrade finish") {
				t.Errorf("%v said: %s", command, said)
			}
		}
		if buckets := target.Status(t).Buckets; len(buckets) != 1 {
			t.Fatalf("the refused commands have left the buckets %v", buckets)
		}
		if left, err := os.ReadDir(commands[2][1]); err != nil || len(left) > 0 {
			t.Errorf("the refused backup has left %v: %v", left, err)
		}
		wantExit(t, target, 0, "restore", place, "--to", t.TempDir())
	}
	target.WaitHealthy(t)
	wantExit(t, target, 0, "upgrade", "finish")
	wantExit(t, target, 0, commands[0]...)
	if moved := describe(t, connectAsAdmin(t, target), "archive/moved"); moved.Lifetime.TTL != 24*time.Hour {
		t.Errorf("the file has %+v", moved)
	}
}

func startVersion9Beside(t *testing.T, other *testcluster.Cluster) *testcluster.Cluster {
	options := small
	options.Program = testcluster.ReleaseOfVersion9(t)
	return other.Beside(t, options)
}

func TestTheFinishNamesTheFilesThatAreKeptInDoubt(t *testing.T) {
	t.Parallel()
	cluster, place := startWithGuests(t), t.TempDir()
	c, ctx, done := connectAsAdmin(t, cluster), t.Context(), wrote(t)
	const rule = `{"rules": [{"ttl_seconds": 5000, "ttl_anchor": %q}]}`
	must(t, c.PutBucketDocument(ctx, "rotating", fmt.Appendf(nil, rule, "created")))
	done(c.File("rotating", "log").Put(ctx, strings.NewReader("rotated")))
	done(c.File("rotating", "log").Rename(ctx, c.File("rotating", "log.1")))
	done(c.File("rotating", "log").Put(ctx, strings.NewReader("current")))
	must(t, c.PutBucketDocument(ctx, "rotating", fmt.Appendf(nil, strings.Replace(rule, "5000", "3600", 1), "modified")))
	// This one has lost the name of a rule, so the finish gives it the longest life in its bucket.
	must(t, c.PutBucketDocument(ctx, "mixed", []byte(`{"rules": [{"prefix": "fixed/", "ttl_seconds": 7000},
		{"prefix": "sliding/", "ttl_seconds": 4000, "ttl_anchor": "modified"}, {"prefix": "kept/", "ttl_seconds": 9000000}]}`)))
	done(c.File("mixed", "fixed/moved").Put(ctx, strings.NewReader("moved")))
	done(c.File("mixed", "fixed/moved").Rename(ctx, c.File("mixed", "sliding/moved")))
	done(c.File("mixed", "fixed/stays").Put(ctx, strings.NewReader("stays")))
	backUp(t, cluster, place)
	wantNamed := func(cluster *testcluster.Cluster, want ...string) {
		t.Helper()
		cluster.WaitHealthy(t)
		_, list, _ := strings.Cut(wantExit(t, cluster, 0, "upgrade", "finish"), `"quarry expire" says otherwise:`)
		list, _, _ = strings.Cut(list, "quarry: ")
		isProgress := func(word string) bool { return !strings.Contains(word, "/") } // A slow finish reports that too.
		if got := slices.DeleteFunc(strings.Fields(list), isProgress); !slices.Equal(got, want) {
			t.Errorf("the finish names %q, not %q", got, want)
		}
	}

	cluster.RestartWith(t, testcluster.Binary(t))
	wantNamed(cluster, "live/new/a", "mixed/sliding/moved", "rotating/log.1")
	wantExit(t, cluster, 0, "expire", "mixed/sliding/moved", "--ttl", "2h")
	wantExit(t, cluster, 0, "expire", "rotating/log.1", "--ttl", "2h")
	wantNamed(cluster, "live/new/a")
	restored := cluster.Beside(t, small)
	wantExit(t, restored, 0, "restore", place)
	wantNamed(restored, "live/new/a", "live/new/b", "mixed/sliding/moved", "rotating/log.1")
}
