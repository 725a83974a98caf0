package lifecycle_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// Two of five meta nodes die, which stops some shards of three replicas. All stores stay up.
// A file whose shard still answers HEAD is then read through a gateway that has not read it before.
func TestFilesOfRunningShardsCanBeReadWhileOtherShardsAreDown(t *testing.T) {
	knownbug.Open(t, "stopped-shard-blocks-other-shards-files")
	cluster := start(t, testcluster.Options{Meta: 5, Shards: 10, Gateways: 5})
	var keys []string
	for round := range 2 {
		for gateway := range 4 {
			for i := range 4 {
				keys = append(keys, fmt.Sprintf("upload-%d-%d-%d", round, gateway, i))
				cluster.File(t, keys[len(keys)-1]).Via(cluster.Gateway(gateway)).Put(testcluster.Content(keys[len(keys)-1], 2*mib))
			}
		}
		time.Sleep(32 * time.Second) // The writers leave their slabs, and repacking does all that it wants.
	}
	cluster.WaitStatus(t, "an empty backlog", func(s testcluster.Status) bool { return s.Repack.BacklogFiles == 0 })
	cluster.Node("meta-4").Kill(t)
	cluster.Node("meta-5").Kill(t)
	time.Sleep(5 * time.Second)

	var all sync.WaitGroup
	for _, key := range keys {
		all.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			if head, _ := cluster.Gateway(4).Try(ctx, "HEAD", testcluster.FilePath(key), nil); head.Status != 200 {
				t.Logf("%s is in a stopped shard", key)
			} else if got, err := cluster.Gateway(4).Try(ctx, "GET", testcluster.FilePath(key), nil); err != nil || got.Status != 200 {
				t.Errorf("HEAD gets 200, but: %v, %v", got, err)
			}
		})
	}
	all.Wait()
}
