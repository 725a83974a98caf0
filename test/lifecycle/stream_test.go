package lifecycle_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// The pause outlasts the gateway's own retries, so the stream must repeat a commit whose outcome it does not know.
func TestAStreamOutlastsAnOutageAndItsGatewaysDeathKeepsItsBeginning(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2, Shards: 2})
	file := cluster.File(t, "recording")
	reader := file.Via(cluster.Gateway(1))
	body, source := io.Pipe()
	defer body.Close()
	go func() {
		if answer, err := file.Gateway.Open(context.Background(), "POST", file.Path()+"?append&stream", body); err == nil {
			_ = answer.Body.Close()
		}
	}()
	content, sent := testcluster.Content("recording", 1<<20), 0
	sendFor := func(span time.Duration) {
		for range span / (100 * time.Millisecond) {
			count, err := source.Write(content[sent : sent+1000])
			if sent += count; err != nil {
				t.Fatal(err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	awaitAll := func() {
		t.Helper()
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if got := reader.Do("GET", "", nil); !bytes.Equal(got.Body, content[:sent]) {
				return fmt.Errorf("%d with %d bytes, after %d were sent", got.Status, len(got.Body), sent)
			}
			return nil
		})
	}
	sendFor(time.Second)
	awaitAll()
	testcluster.PauseTogether(t, cluster.Role("meta")...)
	sendFor(40 * time.Second)
	for _, node := range cluster.Role("meta") {
		node.Resume(t)
	}
	awaitAll()

	seen := sent
	sendFor(1500 * time.Millisecond)
	cluster.Node("gateway-1").Kill(t)
	if kept := reader.Must("GET", "", nil).Body; len(kept) < seen || !bytes.HasPrefix(content[:sent], kept) {
		t.Fatalf("%d bytes are kept, of which %d had been read, and %d sent", len(kept), seen, sent)
	}
}
