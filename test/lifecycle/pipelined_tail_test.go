package lifecycle_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// Like ffmpeg with -http_persistent 1, the client pipelines PUTs in chunks, never pauses, and closes
// without waiting for an answer. Both uploads have 90 MB; the one with fewer files is the control.
func TestALongPipelinedUploadKeepsItsTail(t *testing.T) {
	t.Parallel()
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
			conn, err := net.Dial("tcp", strings.TrimPrefix(cluster.Gateways[0], "http://"))
			if err != nil {
				t.Fatal(err)
			}
			sent := make(chan error, 1)
			go func() {
				_, err := conn.Write(wire)
				sent <- errors.Join(err, conn.Close())
			}()
			// HTTP has the files commit one after another. So their pace is the disk's, and only a standstill is a failure.
			wantFiles(t, cluster, int64(files), 20*time.Second)
			_ = conn.SetDeadline(time.Now())
			if err := <-sent; err != nil {
				t.Error(err)
			}
		})
	}
}
