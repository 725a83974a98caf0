package upgrade

import (
	"net/http"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func shipNamingAPipeline(t *testing.T, cluster *testcluster.Cluster, status int) {
	t.Helper()
	cluster.Gateway(0).Do(t, "POST", "/v1/ingest/default/_bulk?pipeline=redact", []byte("{\"index\":{}}\n{}\n")).Want(t, status)
}

func TestNoBucketIgnoresPipelinesUnlessItsAdminSaysSo(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.ReleaseOfVersion10(t)})
	place, copied := filepath.Join(t.TempDir(), "backup"), cluster.Beside(t, testcluster.Options{Shards: 2})
	shipNamingAPipeline(t, cluster, http.StatusOK)
	wantOutput(t, cluster, 0, "", "backup", place)
	for _, command := range [][]string{{"sync", "--from", cluster.Dir}, {"restore", place, "--overwrite"}} {
		wantOutput(t, copied, 0, "", command...)
		shipNamingAPipeline(t, copied, http.StatusBadRequest)
	}

	cluster.RestartWith(t, testcluster.Binary(t))
	cluster.WaitHealthy(t)
	shipNamingAPipeline(t, cluster, http.StatusBadRequest)
	wantOutput(t, cluster, 0, "", "upgrade", "finish")
	shipNamingAPipeline(t, cluster, http.StatusBadRequest)
	wantOutput(t, cluster, 0, "", "bucket", "settings", "default", "--ignore-pipelines")
	shipNamingAPipeline(t, cluster, http.StatusOK)
}

func TestWhatTheLastReleasesFinishHasSetStays(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.ReleaseOfVersion10(t)})
	cluster.RestartWith(t, testcluster.LastRelease(t))
	cluster.WaitHealthy(t)
	wantOutput(t, cluster, 0, "ignore_pipelines", "upgrade", "finish")
	cluster.RestartWith(t, testcluster.Binary(t))
	cluster.WaitHealthy(t)
	shipNamingAPipeline(t, cluster, http.StatusOK)
}
