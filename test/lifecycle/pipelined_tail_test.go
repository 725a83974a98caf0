package lifecycle_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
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
			testcluster.SendAndClose(t, strings.TrimPrefix(cluster.Gateways[0], "http://"), wire)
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
