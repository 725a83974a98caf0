package upgrade

import (
	"bytes"
	"net/http"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestBucketsOfAnEarlierVersionGoOnIgnoringPipelines(t *testing.T) {
	t.Parallel()
	ship := func(cluster *testcluster.Cluster, bucket string, status int) {
		t.Helper()
		cluster.Gateway(0).Do(t, "POST", "/v1/ingest/"+bucket+"/_bulk?pipeline=redact", []byte("{\"index\":{}}\n{}\n")).Want(t, status)
	}
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.LastRelease(t)})
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/before", nil).Want(t, http.StatusOK)
	cluster.KillAll(t)
	cluster.UseProgram(testcluster.Binary(t))
	cluster.Up(t)
	cluster.WaitHealthy(t)
	ship(cluster, "before", http.StatusOK)
	wantOutput(t, cluster, 1, `run "quarry upgrade finish"`, "bucket", "settings", "before", "--ignore-pipelines=false")

	copied := testcluster.Start(t, testcluster.Options{Shards: 2})
	wantOutput(t, copied, 0, "", "sync", "--from", cluster.Dir)
	ship(copied, "before", http.StatusOK)

	place := filepath.Join(t.TempDir(), "backup")
	wantOutput(t, cluster, 0, "", "backup", place)

	wantOutput(t, cluster, 0, "ignore_pipelines", "upgrade", "finish")
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/after", nil).Want(t, http.StatusOK)
	ship(cluster, "after", http.StatusBadRequest)
	ship(cluster, "before", http.StatusOK)
	wantOutput(t, cluster, 0, "", "bucket", "settings", "before", "--ignore-pipelines=false")
	ship(cluster, "before", http.StatusBadRequest)
	wantOutput(t, cluster, 0, "ignore_pipelines", "restore", place, "--overwrite")
	ship(cluster, "before", http.StatusOK)
}

func TestAFinishThatStaysAtVersion10SaysNothingOfPipelines(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.LastRelease(t)})
	cluster.UseProgram(testcluster.Binary(t)) // The nodes have not been restarted.
	stdout, stderr, _ := cluster.Run(t, "upgrade", "finish")
	if !bytes.Contains(stdout, []byte("has version 10")) || bytes.Contains(stderr, []byte("pipelines")) {
		t.Fatalf("%s%s", stdout, stderr)
	}
}
