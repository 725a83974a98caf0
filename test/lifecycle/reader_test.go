package lifecycle_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// slowFileBytes is more than sockets and a gateway's read-ahead can hold.
const slowFileBytes = 64 * mib

// readSlowly sips at the file until the returned function is called, which
// reads the rest and returns all that came.
func readSlowly(t *testing.T, file testcluster.File) (finish func() ([]byte, error)) {
	t.Helper()
	response, err := file.Gateway.Open(t.Context(), "GET", file.Path(), nil)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("GET %s: %v, %v", file.Key, response, err)
	}
	var content bytes.Buffer
	hurry, done := make(chan struct{}), make(chan error, 1)
	go func() {
		defer response.Body.Close()
		for {
			select {
			case <-time.After(100 * time.Millisecond):
				if _, err := io.CopyN(&content, response.Body, 4*kib); err == nil {
					continue
				} else if err != io.EOF { //nolint:errorlint // CopyN returns it bare.
					done <- err
					return
				}
			case <-hurry:
			}
			_, err := io.Copy(&content, response.Body)
			done <- err
			return
		}
	}()
	return func() ([]byte, error) {
		close(hurry)
		err := <-done
		return content.Bytes(), err
	}
}

func wantRead(t *testing.T, finish func() ([]byte, error), want []byte) {
	t.Helper()
	if got, err := finish(); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the slow reader got %d bytes (%v), and not the %d of its version", len(got), err, len(want))
	}
}

// After a vacuum, SeaweedFS gave a slow reader 200 and a short, wrong body.
// Ambry waits five seconds for readers, and JuiceFS's pin nothing (6000).
func TestSlowReaderKeepsItsVersion(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	file := cluster.File(t, "log")
	content := file.AppendPieces(slowFileBytes/(32*kib), 32*kib)
	finish := readSlowly(t, file.Via(cluster.Gateway(1)))

	file.Post("?repack")
	file.Must("PATCH", "?offset=60000000", testcluster.Content("overwrite", 4*mib))
	file.Delete()
	awaitSweep(t, cluster) // and so one slow reader holds back only its own slabs
	for _, meta := range cluster.Role("meta") {
		meta.Restart(t) // a new leader must know of the reader too
		cluster.WaitHealthy(t)
	}
	awaitSweep(t, cluster)
	cluster.WaitFsck(t, "pinned bytes that are no orphans", func(report testcluster.Fsck) bool {
		return report.PinnedBytes > 0 && report.OrphanBytes == 0
	})

	wantRead(t, finish, content)
	wantDiskFor(t, cluster, 0)
}

// In Ceph (47866) a slow read's plea for more time queued live data for deletion.
func TestSlowReadOfALiveFileLeavesItAlive(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	file := cluster.File(t, "large")
	content := testcluster.Content("large", slowFileBytes)
	file.Put(content)
	finish := readSlowly(t, file.Via(cluster.Gateway(1)))
	awaitSweep(t, cluster)
	wantRead(t, finish, content)
	awaitSweep(t, cluster)
	file.WantContent(content)
}

func TestDeadGatewayHoldsNothingBack(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	file := cluster.File(t, "large")
	content := testcluster.Content("large", slowFileBytes)
	file.Put(content)
	finish := readSlowly(t, file.Via(cluster.Gateway(1)))
	file.Delete()
	awaitSweep(t, cluster)

	cluster.Node("gateway-2").Pause(t)
	wantDiskFor(t, cluster, 0)
	cluster.Node("gateway-2").Resume(t)
	wantBroken(t, finish, content)
}

func TestReadThatCannotFinishBreaks(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Stores: 3})
	file := cluster.File(t, "large")
	content := testcluster.Content("large", slowFileBytes)
	file.Put(content)
	finish := readSlowly(t, file)
	for _, store := range cluster.Role("store") {
		store.Kill(t)
	}
	wantBroken(t, finish, content)
}

func wantBroken(t *testing.T, finish func() ([]byte, error), content []byte) {
	t.Helper()
	if got, err := finish(); err == nil || !bytes.HasPrefix(content, got) {
		t.Fatalf("got %d of %d bytes and the error %v; want a true prefix and a broken connection", len(got), len(content), err)
	}
}
