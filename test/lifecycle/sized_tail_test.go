package lifecycle_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// The client pipelines more than the gateway's socket holds, and closes without reading an answer.
func TestAPipelineOfWritesWithLengthsKeepsItsTail(t *testing.T) {
	const files, fileBytes = 1000, 90_000
	cluster := start(t, testcluster.Options{Gateways: 1})
	var wire []byte
	for i := range files {
		request, err := http.NewRequest(http.MethodPut, cluster.Gateways[0]+testcluster.FilePath(fmt.Sprint(i)), bytes.NewReader(make([]byte, fileBytes)))
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Authorization", "Bearer "+cluster.Token)
		wire = append(wire, testcluster.Wire(t, request)...)
	}
	testcluster.SendAndClose(t, strings.TrimPrefix(cluster.Gateways[0], "http://"), wire)
	stored := int64(0)
	for grown := time.Now(); stored < files && time.Since(grown) < 15*time.Second; time.Sleep(200 * time.Millisecond) {
		if now := cluster.Status(t).Files; now != stored {
			stored, grown = now, time.Now()
		}
	}
	if stored != files {
		t.Errorf("%d of %d files are stored", stored, files)
	}
}
