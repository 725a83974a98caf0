package lifecycle_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// The client pipelines more than the gateway's socket holds, and closes without reading an answer.
func TestAPipelineOfWritesWithLengthsKeepsItsTail(t *testing.T) {
	knownbug.Open(t, "unread-answers-cost-unsent-writes")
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
	testcluster.Eventually(t, 15*time.Second, func() error {
		if stored := cluster.Status(t).Files; stored != files {
			return fmt.Errorf("%d of %d files are stored", stored, files)
		}
		return nil
	})
}
