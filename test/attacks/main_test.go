// Package attacks_test sets hostile clients on real processes. It checks what the others
// get and how much memory the nodes take, but not how fast they are: "quarry bench
// attacks" does that. The tests take turns, as each needs most of the file descriptors.
package attacks_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/mob"
	"fernhill.example/quarry/test/testcluster"
)

const mib = 1 << 20

func TestMain(m *testing.M) { testcluster.Main(m) }

// start returns a cluster with one gateway, if this machine can attack it with so many connections.
func start(t *testing.T, connections int) *testcluster.Cluster {
	t.Helper()
	if testcluster.RaceDetector() {
		t.Skip("the race detector's own memory would be measured")
	}
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil || descriptors.Cur < uint64(connections)+1000 {
		t.Skipf("this needs more than %d file descriptors", descriptors.Cur)
	}
	return testcluster.Start(t, testcluster.Options{Stores: 3, Shards: 2})
}

func newKey(t *testing.T, cluster *testcluster.Cluster) (key client.NewKey) {
	t.Helper()
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "hostile", "right": "write"}`)).Want(t, 200).Decode(t, &key)
	return key
}

// unleash lets a mob attack until the test ends, and returns once it has made a connection for each client.
func unleash(t *testing.T, m mob.Mob) {
	t.Helper()
	var counts mob.Counts
	var attacking sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	attacking.Go(func() { m.Run(ctx, &counts) })
	t.Cleanup(func() {
		cancel()
		attacking.Wait()
	})
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if made := counts.Connections.Load(); made < int64(m.Clients) {
			return fmt.Errorf("the mob has made %d connections", made)
		}
		return nil
	})
}

func address(url string) string { return strings.TrimPrefix(url, "http://") }

// head is the start of a request, up to its body.
type head struct {
	s3             bool
	method, target string
	headers        []string
	length         int
}

// wire returns where to send the head, and its bytes for a key.
func (h head) wire(t *testing.T, cluster *testcluster.Cluster, key client.NewKey) (to string, text []byte) {
	t.Helper()
	base := cluster.Gateways[0]
	if h.s3 {
		base = cluster.S3.Endpoint
	}
	r, err := http.NewRequest(h.method, base+h.target, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, header := range h.headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	if h.s3 {
		r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		credentials := aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
		if err := v4.NewSigner().SignHTTP(t.Context(), credentials, r, "UNSIGNED-PAYLOAD", "s3", "any", time.Now()); err != nil {
			t.Fatal(err)
		}
	} else {
		r.Header.Set("Authorization", "Bearer "+key.Token)
	}
	text = fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", h.method, h.target, address(base), h.length)
	for name := range r.Header {
		text = fmt.Appendf(text, "%s: %s\r\n", name, r.Header.Get(name))
	}
	return address(base), append(text, "\r\n"...)
}
