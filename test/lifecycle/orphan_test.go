package lifecycle_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestKilledRepackerLeavesNoOrphan(t *testing.T) {
	cluster := start(t, testcluster.Options{ExpiryGranularity: time.Minute})
	repack := freezeBackgroundRepack(t, cluster, "log")
	repack.node.Kill(t)
	if report := cluster.Fsck(t); report.OrphanChunks == 0 || report.OrphanBytes == 0 {
		t.Errorf("fsck does not see the half-made copy: %+v", report)
	}
	wantSound(t, cluster)
	wantDiskFor(t, cluster, logBytes+int(cluster.Fsck(t).DeadBytes)/copies)
	repack.file.WantContent(repack.content)

	repack.node.Restart(t)
	awaitSettled(repack.file, logBytes)
	repack.file.WantContent(repack.content)
}

// In CubeFS (PR 1064) one client committed an extent that another had deleted.
func TestRepackThatWakesAfterItsChunksAreGoneCommitsNothingBroken(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	repack := freezeRequestedRepack(t, cluster, "log")
	wantSound(t, cluster)
	repack.node.Resume(t)
	if answer := repack.outcome(); answer.Status != 200 && answer.Status != 503 {
		t.Errorf("%v, want it to start over or to give up", answer)
	}
	repack.file.WantContent(repack.content)
	wantSound(t, cluster)
	repack.file.WantContent(repack.content)
}

// Iceberg lost data by cleaning up after commits of unknown outcome (2317, 2932, 3733).
func TestWritesOfUnknownOutcomeAreNotCleanedUpAfter(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	repack := freezeRequestedRepack(t, cluster, "log")
	large, content := cluster.File(t, "large"), testcluster.Content("large", 12*mib)
	finishUpload := uploadSlowly(t, cluster, large, content, "Idempotency-Key: large")
	// Requests now wait in the sockets, and are served after their senders have given up.
	testcluster.PauseTogether(t, cluster.Role("meta")...)
	repack.node.Resume(t)
	if answer := finishUpload(); answer.Status != 0 && answer.Status < 500 {
		t.Errorf("without metadata nodes: %v", answer)
	}
	t.Log(repack.outcome())
	for _, meta := range cluster.Role("meta") {
		meta.Resume(t)
	}
	cluster.WaitHealthy(t)
	awaitSweep(t, cluster)
	wantSound(t, cluster)
	if answer := large.Do("GET", "", nil); answer.Status != 404 {
		answer.Want(t, 200).WantBody(t, content)
	}
	large.Put(content, "Idempotency-Key: large")
	large.WantContent(content)
	repack.file.WantContent(repack.content)
}

// Iceberg's orphans are judged by age, which deletes a slow writer's files (4194).
func TestSlowUploadOutlivesTheOrphansOfADeadOne(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	content := testcluster.Content("upload", 24*mib)
	slow, dead := cluster.File(t, "slow"), cluster.File(t, "dead")
	finishSlow := uploadSlowly(t, cluster, slow, content)
	orphaned := testcluster.Content("orphaned", 24*mib)
	uploadSlowly(t, cluster, dead.Via(cluster.Gateway(1)), orphaned)
	cluster.Node("gateway-2").Kill(t)
	for offset := 0; offset < len(orphaned); offset += 4 * mib {
		awaitGone(t, cluster, orphaned[offset:offset+64])
	}

	finishSlow().Want(t, 200)
	slow.WantContent(content)
	dead.WantMissing()
	wantSound(t, cluster)
}

// uploadSlowly sends most of a PUT, waits for some of it to reach the disks,
// and then sends a byte now and then until the returned function is called.
func uploadSlowly(t *testing.T, cluster *testcluster.Cluster, file testcluster.File, content []byte, headers ...string) (finish func() testcluster.Answer) {
	t.Helper()
	body, feed := io.Pipe()
	hurry := make(chan struct{})
	go func() {
		rest := content
		for step := len(content) - 4*kib; len(rest) > 0; step = 1 {
			select {
			case <-hurry:
				step = len(rest)
			case <-time.After(250 * time.Millisecond):
			}
			if _, err := feed.Write(rest[:step]); err != nil {
				return
			}
			rest = rest[step:]
		}
		_ = feed.Close()
	}()
	outcome := inBackground(t, func() (testcluster.Answer, error) {
		return file.Gateway.Try(t.Context(), "PUT", file.Path(), body, headers...)
	})
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if stored := len(filesHolding(cluster, content[:64])); stored < copies {
			return fmt.Errorf("the upload's first bytes are on %d stores", stored)
		}
		return nil
	})
	return func() testcluster.Answer {
		close(hurry)
		return outcome()
	}
}
