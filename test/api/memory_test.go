package api_test

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// peakMemoryBytes is the most that the node has ever had resident.
func peakMemoryBytes(t *testing.T, node *testcluster.Node) (peak int64) {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID()))
	_, line, _ := bytes.Cut(status, []byte("VmHWM:"))
	if _, scanErr := fmt.Sscan(string(line), &peak); err != nil || scanErr != nil {
		t.Skip("this system does not tell a process's peak memory")
	}
	return peak * kib
}

func startForMeasuring(t *testing.T) *testcluster.Cluster {
	t.Helper()
	if testcluster.RaceDetector() {
		t.Skip("the race detector's own memory would be measured")
	}
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Stores: 3, Shards: 2})
	cluster.PauseRepack(t)
	return cluster
}

func checksum(t *testing.T, content io.Reader) uint32 {
	t.Helper()
	hash := crc32.NewIEEE()
	if _, err := io.Copy(hash, content); err != nil {
		t.Fatal(err)
	}
	return hash.Sum32()
}

func TestLargeBodyPassesThroughBoundedMemory(t *testing.T) {
	const size = 768 * mib
	cluster := startForMeasuring(t)
	file := cluster.File(t, "large")
	put, err := file.Gateway.Try(t.Context(), "PUT", file.Path(), testcluster.Stream("large", size))
	if err != nil {
		t.Fatal(err)
	}
	wantHeader(t, put.Want(t, 200), "Quarry-Size", fmt.Sprint(size))
	response, err := file.Gateway.Open(t.Context(), "GET", file.Path(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if checksum(t, response.Body) != checksum(t, testcluster.Stream("large", size)) {
		t.Error("read other bytes than were written")
	}
	for _, node := range cluster.Nodes {
		if peak := peakMemoryBytes(t, node); peak > size/2 {
			t.Errorf("%s took %d MiB for a body of %d MiB", node.Name, peak/mib, size/mib)
		}
	}
}

// A reader that has taken one byte has not made the gateway fetch the whole file.
func TestLongLayoutPassesThroughBoundedMemory(t *testing.T) {
	const pieces, pieceBytes, readers = 30_000, kib, 24
	cluster := startForMeasuring(t)
	file := cluster.File(t, "long")
	content := file.AppendPieces(pieces, pieceBytes)
	if got := len(file.Layout().Extents); int64(got) != file.Head().Int(t, "Quarry-Extents") || got < pieces/64 {
		t.Fatalf("%d extents, and a header that says %s", got, file.Head().Header.Get("Quarry-Extents"))
	}
	var last io.Reader
	for range readers {
		response, err := file.Gateway.Open(t.Context(), "GET", file.Path(), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		last = response.Body
	}
	file.Put(nil) // later pages must still be of the version that the read began with
	if checksum(t, last) != crc32.ChecksumIEEE(content) {
		t.Error("read other bytes than were written")
	}
	if peak := peakMemoryBytes(t, cluster.Role("gateway")[0]); peak > readers*pieces*pieceBytes/2 {
		t.Errorf("the gateway took %d MiB for %d readers of %d MiB", peak/mib, readers, len(content)/mib)
	}
}
