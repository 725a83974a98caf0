// Package backup_test checks backups and restores against real clusters.
package backup_test

import (
	"crypto/rand"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

const mib = 1 << 20

var small = testcluster.Options{Shards: 4, Stores: 3, ExpiryGranularity: time.Second}

// shared is for tests that keep to buckets of their own.
var shared = &testcluster.Shared{Options: small}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t testing.TB, cluster *testcluster.Cluster) *client.Client {
	t.Helper()
	c, err := client.Load(filepath.Join(cluster.Dir, "cluster.json"))
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

// begin makes the test parallel, and gives it a bucket in the shared cluster.
func begin(t *testing.T) (c *client.Client, bucket string) {
	t.Helper()
	t.Parallel()
	c, bucket = connect(t, shared.Get(t)), strings.ToLower(rand.Text())
	must(t, c.CreateBucket(t.Context(), bucket))
	return c, bucket
}
