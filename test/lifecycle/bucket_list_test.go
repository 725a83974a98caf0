package lifecycle_test

import (
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// The gateway that is asked was down when the bucket was made, and no meta node can tell it now.
func TestBucketListLeavesOutNoBucketWhileTheMetadataIsDown(t *testing.T) {
	cluster := start(t, testcluster.Options{Meta: 1, Gateways: 2})
	away, maker, meta := cluster.Node("gateway-1"), cluster.Node("gateway-2"), cluster.Node("meta-1")
	away.Kill(t)
	cluster.Admin(1).Do(t, "PUT", "/v1/buckets/later", nil).Want(t, 200)
	maker.Kill(t)
	meta.Kill(t)
	away.Restart(t)
	cluster.WaitStatus(t, "the gateway's return", func(testcluster.Status) bool { return true })

	list := testcluster.Invoke(t, "--cluster", cluster.Dir, "--retry-for", "1s", "bucket", "list")
	if list.Succeeds() {
		t.Errorf("without the metadata, the buckets are %q", list.Output())
	}
	meta.Restart(t)
	list = testcluster.Invoke(t, "--cluster", cluster.Dir, "bucket", "list")
	if list.Must(t); !strings.Contains(list.Output(), "default\nlater\n") {
		t.Errorf("the buckets are %q", list.Output())
	}
}
