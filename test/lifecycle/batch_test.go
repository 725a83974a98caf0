package lifecycle_test

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestBatchesLandOnceAndInOrderWhileNodesDie(t *testing.T) {
	const writers, namesEach, appendsEach = 4, 8, 64
	cluster := start(t, testcluster.Options{})
	c, err := client.Load(filepath.Join(cluster.Dir, "cluster.json"))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var want [writers * namesEach][]byte
	for name := 0; name < len(want); name += 2 {
		// Such a log is not in its name's shard, and its appends take a detour.
		born := cluster.File(t, fmt.Sprint("born-", name))
		born.Put(nil)
		born.Post("?rename=" + cluster.File(t, fmt.Sprint(name)).Argument())
	}

	var batches atomic.Int64
	var running sync.WaitGroup
	writing, stop := context.WithCancel(t.Context())
	defer running.Wait()
	defer stop()
	for writer := range writers {
		running.Go(func() {
			for writing.Err() == nil && !t.Failed() {
				appends, offsets := make([]client.Append, appendsEach), make([]int, appendsEach)
				for i := range appends {
					name := writer*namesEach + i%namesEach
					offsets[i] = len(want[name])
					appends[i] = client.Append{File: c.File(client.DefaultBucket, fmt.Sprint(name)), Data: fmt.Appendln(nil, name, offsets[i])}
					want[name] = append(want[name], appends[i].Data...)
				}
				for i, result := range c.AppendAll(t.Context(), appends) {
					if result.Err != nil || result.Offset != int64(offsets[i]) {
						t.Errorf("%s: %+v, want it at %d", appends[i].File, result, offsets[i])
					}
				}
				batches.Add(1)
			}
		})
	}
	awaitProgress := func() {
		goal := batches.Load() + 5*writers
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if done := batches.Load(); done < goal && !t.Failed() {
				return fmt.Errorf("%d of %d batches", done, goal)
			}
			return nil
		})
	}
	for _, name := range []string{"gateway-1", "store-1", "meta-1", "gateway-2", "meta-2", "store-2", "meta-3"} {
		awaitProgress()
		cluster.Node(name).Kill(t)
		awaitProgress()
		cluster.Node(name).Restart(t)
		cluster.WaitHealthy(t)
	}
	stop()
	running.Wait()
	for name, content := range want {
		cluster.File(t, fmt.Sprint(name)).WantContent(content)
	}
}
