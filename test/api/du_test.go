package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestDuTakesTheClustersCountOfALargeBucket(t *testing.T) {
	t.Parallel()
	const files = 11_000
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2})
	cluster.PauseRepack(t)
	for first := 0; first < files; first += 1000 {
		var batch bytes.Buffer
		for i := range 1000 {
			fmt.Fprintf(&batch, "default/all/%d 2\nIdempotency-Key: k\n\nxy", first+i)
		}
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if answer := cluster.Gateway(0).Do(t, "POST", "/v1/appends", batch.Bytes()); bytes.Count(answer.Body, []byte(`"status":200`)) != 1000 {
				return fmt.Errorf("a batch got %v", answer)
			}
			return nil
		})
	}
	cluster.WaitUsage(t, "default", client.Usage{Files: files, Bytes: 2 * files})
	for approximate, all := range map[bool][][]string{true: {{"default"}}, false: {{"default", "--exact"}, {"default/all"}}} {
		for _, arguments := range all {
			stdout, stderr, _ := cluster.Run(t, append([]string{"du", "--json"}, arguments...)...)
			var got struct {
				Files, Bytes int
				Approximate  bool
			}
			if err := json.Unmarshal(stdout, &got); err != nil || got.Files != files || got.Bytes != 2*files || got.Approximate != approximate {
				t.Errorf("du %q says %s%s", arguments, stdout, stderr)
			}
		}
	}
}
