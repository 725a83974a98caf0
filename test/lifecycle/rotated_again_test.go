package lifecycle_test

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// The network splits: the root group is on one side, and a gateway with the replicas of some shards on the other.
// The two sides never run at the same time here, which is what a split comes to.
func TestARotatedKeyEndsOnAGatewayThatIsCutOff(t *testing.T) {
	knownbug.Open(t, "rotated-key-works-again")
	const files = 24
	cluster := start(t, testcluster.Options{Meta: 6, Shards: 6, Gateways: 2})
	for i := range files {
		cluster.File(t, fmt.Sprint(i)).Put(nil)
	}
	far := []*testcluster.Node{cluster.Node("gateway-2"), cluster.Node("meta-4"), cluster.Node("meta-5"), cluster.Node("meta-6")}
	testcluster.PauseTogether(t, far...)
	time.Sleep(16 * time.Second) // Their connections are closed meanwhile.
	output, err := exec.CommandContext(t.Context(), testcluster.Binary(t), "--cluster", cluster.Dir, "key", "rotate", "token", "admin_token").CombinedOutput()
	t.Logf("quarry key rotate: %v: %s", err, output)
	time.Sleep(3 * time.Second)
	cluster.File(t, "0").Do("GET", "", nil).Want(t, 401) // The control: the first gateway refuses the old token.

	for _, name := range []string{"meta-1", "meta-2", "meta-3", "gateway-1"} {
		cluster.Node(name).Kill(t)
	}
	for _, node := range far {
		node.Resume(t)
	}
	time.Sleep(25 * time.Second)

	var deleted atomic.Int32
	var all sync.WaitGroup
	for i := range files {
		all.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if answer, _ := cluster.Gateway(1).Try(ctx, "DELETE", testcluster.FilePath(fmt.Sprint(i)), nil); answer.Status == 204 {
				deleted.Add(1)
			}
		})
	}
	if all.Wait(); deleted.Load() > 0 {
		t.Errorf("the ended token deleted %d of %d files", deleted.Load(), files)
	}
}
