package upgrade

import (
	"bytes"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/test/testcluster"
)

func TestRulesOfAnEarlierVersionComeToCountFromTheLastWrite(t *testing.T) {
	t.Parallel()
	// slides appends to a log, and reports whether that has moved its expiry.
	slides := func(cluster *testcluster.Cluster, key string) bool {
		t.Helper()
		add := func() time.Time {
			return cluster.Gateway(0).Do(t, "POST", "/v1/files/logs/"+key+"?append", []byte("line\n")).Want(t, http.StatusOK).Expiry(t)
		}
		before := add()
		time.Sleep(1100 * time.Millisecond) // The header has whole seconds.
		return add().After(before)
	}
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.ReleaseOfVersion10(t)})
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/logs", []byte(`{"rules": [{"prefix": "app/", "ttl_seconds": 9000}]}`)).Want(t, http.StatusOK)
	if slides(cluster, "app/old") {
		t.Fatal("the earlier version's rule counts from the last write")
	}
	place, copied := filepath.Join(t.TempDir(), "backup"), testcluster.Start(t, testcluster.Options{Shards: 2})
	wantOutput(t, cluster, 0, "", "backup", place)
	wantOutput(t, copied, 0, "logs/app/", "sync", "--from", cluster.Dir)
	wantOutput(t, copied, 0, "Copied and verified 0 names", "sync", "--from", cluster.Dir, "--overwrite")
	wantOutput(t, copied, 0, "", "bucket", "rule", "logs/app/", "--anchor", "created")
	if stdout, stderr, _ := copied.Run(t, "sync", "--from", cluster.Dir); bytes.Contains(append(stdout, stderr...), []byte("last write")) {
		t.Fatalf("a copy leaves the rule as it is, and says: %s%s", stdout, stderr)
	}
	wantOutput(t, copied, 0, "", "bucket", "rule", "logs/app/", "--anchor", "modified")
	before := cluster.Gateway(0).Do(t, "HEAD", "/v1/files/logs/app/old", nil)
	cluster.RestartWith(t, testcluster.Binary(t))
	cluster.WaitHealthy(t)
	wantOutput(t, cluster, 0, "the rule for logs/app/ counts from a file's last write", "upgrade", "finish")
	wantOutput(t, cluster, 0, "", "restore", place, "--overwrite")
	cluster.Gateway(0).Do(t, "HEAD", "/v1/files/logs/app/old", nil).WantSame(t, before, "ETag")
	if upgraded, inCopy := slides(cluster, "app/old"), slides(copied, "app/old"); !upgraded || !inCopy {
		t.Fatalf("the log slides after the upgrade: %v; in its copy: %v", upgraded, inCopy)
	}

	later := filepath.Join(t.TempDir(), "later")
	wantOutput(t, cluster, 0, "", "bucket", "rule", "logs/app/", "--anchor", "created")
	wantOutput(t, cluster, 0, "", "backup", later)
	wantOutput(t, cluster, 0, "", "upgrade", "finish")
	wantOutput(t, copied, 0, "", "restore", later, "--overwrite")
	if upgraded, restored := slides(cluster, "app/new"), slides(copied, "app/new"); upgraded || restored {
		t.Fatalf("under an anchor that was chosen, a log slides: %v; after a restore: %v", upgraded, restored)
	}
	for _, arguments := range [][]string{{"restore", place}, {"restore", place, "--overwrite", "--prefix", "logs/app/"}} {
		if _, stderr, _ := copied.Run(t, arguments...); !bytes.Contains(stderr, []byte("keeps its rules")) || bytes.Contains(stderr, []byte("last write")) {
			t.Fatalf("%v leaves the rule as it is, and says: %s", arguments, stderr)
		}
	}
	wantOutput(t, copied, 0, "the rule for logs/app/ counts from a file's last write", "restore", place, "--overwrite")
	if !slides(copied, "app/newer") {
		t.Fatal("a rule from an earlier backup counts from the creation")
	}
}

// 01c5657 records no version, and so looks like a cluster that is being founded.
func TestTheFirstReleasesRulesComeToCountFromTheLastWriteToo(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.Release(t, releases[0])})
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/logs", []byte(`{"rules": [{"prefix": "app/", "ttl_seconds": 9000}]}`)).Want(t, http.StatusOK)
	cluster.KillAll(t)
	cluster.UseProgram(testcluster.Binary(t))
	cluster.Up(t)
	if version := cluster.WaitHealthy(t).Version.Cluster; version != protocol.Oldest {
		t.Errorf("the cluster has gone to version %d by itself", version)
	}
	wantOutput(t, cluster, 0, "the rule for logs/app/ now counts", "status")
	wantOutput(t, cluster, 0, "modified", "bucket", "rules", "logs")
}
