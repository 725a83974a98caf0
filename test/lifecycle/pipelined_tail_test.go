package lifecycle_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// Like ffmpeg with -http_persistent 1, the client pipelines PUTs in chunks, never pauses, and closes
// without waiting for an answer. Both uploads have 90 MB; the one with fewer files is the control.
func TestALongPipelinedUploadKeepsItsTail(t *testing.T) {
	for _, files := range []int{1000, 6000} {
		t.Run(fmt.Sprint(files), func(t *testing.T) {
			cluster := start(t, testcluster.Options{Gateways: 1})
			var wire []byte
			for i := range files {
				body := io.MultiReader(bytes.NewReader(make([]byte, 90_000_000/files)))
				request, err := http.NewRequest(http.MethodPut, cluster.Gateways[0]+testcluster.FilePath(fmt.Sprint("v", i, ".ts")), body)
				if err != nil {
					t.Fatal(err)
				}
				request.Header.Set("Authorization", "Bearer "+cluster.Token)
				wire = append(wire, testcluster.Wire(t, request)...)
			}
			// The files commit one after another, so the time for all of them grows with their number.
			sendSteadilyAndClose(t, strings.TrimPrefix(cluster.Gateways[0], "http://"), wire, time.Duration(files/1000)*testcluster.Timeout)
			stored := int64(0)
			for grown := time.Now(); stored < int64(files) && time.Since(grown) < 20*time.Second; time.Sleep(200 * time.Millisecond) {
				if now := cluster.Status(t).Files; now != stored {
					stored, grown = now, time.Now()
				}
			}
			if stored != int64(files) {
				t.Errorf("%d of %d files are stored", stored, files)
			}
		})
	}
}

// sendSteadilyAndClose is like testcluster.SendAndClose, but has limit for all bytes, and at most a minute for each MiB.
func sendSteadilyAndClose(t *testing.T, address string, wire []byte, limit time.Duration) {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	began, sent := time.Now(), 0
	for piece := range slices.Chunk(wire, 1<<20) {
		_ = conn.SetDeadline(time.Now().Add(min(time.Minute, limit-time.Since(began))))
		if _, err := conn.Write(piece); err != nil {
			t.Fatalf("after %v and %d of %d bytes: %v", time.Since(began), sent, len(wire), err)
		}
		sent += len(piece)
	}
	if err := conn.Close(); err != nil {
		t.Fatal(err)
	}
}
