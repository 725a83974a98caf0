// Package lifecycle_test follows bytes from their write, through repacks and
// failures, until their space is back on the disk. Each test has a real cluster
// of its own, with the default leases and sweeps, and so spends most of its time waiting.
package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

const (
	kib    = 1 << 10
	mib    = 1 << 20
	copies = 3
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// start makes the test parallel and gives it a cluster. Unless the options say
// otherwise it has few shards, and two gateways so that one can be made to fail.
func start(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	t.Helper()
	t.Parallel()
	if options.Gateways == 0 {
		options.Gateways = 2
	}
	if options.Shards == 0 {
		options.Shards = 4
	}
	if options.ExpiryGranularity == 0 {
		options.ExpiryGranularity = time.Second
	}
	return testcluster.Start(t, options)
}

// startPaused is start with background repacking paused.
func startPaused(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	t.Helper()
	cluster := start(t, options)
	cluster.PauseRepack(t)
	return cluster
}

func expiresAt(moment time.Time) string {
	return "Quarry-Expires-At: " + moment.Format(time.RFC3339Nano)
}

// A sample is a set of files, large and small, whole and in pieces, with their content.
type sample map[string][]byte

func writeSample(t *testing.T, cluster *testcluster.Cluster, prefix string) sample {
	t.Helper()
	files := sample{}
	for index := range 12 {
		file := cluster.File(t, fmt.Sprint(prefix, "/", index))
		if index%4 == 0 {
			files[file.Key] = testcluster.Content(file.Key, 5*mib)
			file.Put(files[file.Key])
		} else {
			files[file.Key] = file.AppendPieces(20, 2*kib)
		}
	}
	return files
}

// want reads the sample back. It bears with errors, as after a failure, but not with a wrong answer.
func (s sample) want(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for key, content := range s {
		answer, err := cluster.Gateway(0).Persist(t.Context(), "GET", testcluster.FilePath(key), nil)
		if err != nil {
			t.Fatalf("read %s: %v", key, err)
		}
		answer.Want(t, 200).WantBody(t, content)
	}
}

// wantSound waits until fsck finds nothing to mend or to reclaim. A lost or
// short-lived chunk is no passing state, so that fails at once.
func wantSound(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	cluster.WaitFsck(t, "full redundancy and no orphan", func(report testcluster.Fsck) bool {
		if report.MissingChunks != 0 || report.ShortLivedChunks != 0 {
			t.Fatalf("fsck: %+v", report)
		}
		return report.UnderReplicatedChunks == 0 && report.OrphanChunks == 0 && report.OrphanBytes == 0
	})
}
