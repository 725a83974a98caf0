package lifecycle_test

import (
	"bytes"
	"context"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// What matters is how much log a shard writes while its snapshot is on its way. Names of a
// kilobyte reach that amount with far fewer files and appends than ordinary names would need.
func kilobyteName(i int64) string {
	name := ""
	for sum := sha512.Sum512(fmt.Append(nil, i)); len(name) < 940; sum = sha512.Sum512(sum[:]) {
		name += base64.RawURLEncoding.EncodeToString(sum[:])
	}
	return name
}

func TestEmptiedMetaNodeCatchesUpUnderSteadyLoad(t *testing.T) {
	// Only this test has the real bounds and a real store, unlike its simulated twin; there is no gain to measure.
	// It is off because its 600,000 files and 20,000 appends a second would starve other tests. Turn it on after a
	// change to snapshots. See journal/replaced-tests.md.
	if os.Getenv("QUARRY_HEAVY_TESTS") == "" {
		t.Skip("it would starve the tests beside it: run it alone, with QUARRY_HEAVY_TESTS=1")
	}
	const (
		files, batchAppends, writers = 600_000, 500, 4
		patience                     = 100 * time.Second
	)
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
	cluster.PauseRepack(t)
	var appends atomic.Int64
	batchOf := func(first int64) []byte {
		var batch bytes.Buffer
		for i := range int64(batchAppends) {
			fmt.Fprintf(&batch, "default/%s 1\n\nx", kilobyteName(first+i))
		}
		return batch.Bytes()
	}
	send := func(ctx context.Context, batch []byte) {
		answer, _ := cluster.Gateway(0).Persist(ctx, "POST", "/v1/appends", batch)
		appends.Add(int64(bytes.Count(answer.Body, []byte(`"status":200`))))
	}
	var next atomic.Int64
	var load sync.WaitGroup
	for range writers {
		load.Go(func() {
			for first := next.Add(batchAppends); first <= files; first = next.Add(batchAppends) {
				send(t.Context(), batchOf(first))
			}
		})
	}
	load.Wait()
	t.Logf("made %d files", cluster.WaitHealthy(t).Files)

	// From here on the appends go to a few files that exist.
	loading, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	for writer := range int64(writers) {
		load.Go(func() {
			for batch := batchOf((writer + 1) * batchAppends); loading.Err() == nil; {
				began := time.Now()
				send(loading, batch)
				time.Sleep(100*time.Millisecond - time.Since(began)) // At most 20,000 appends a second in all.
			}
		})
	}
	victim := cluster.Node("meta-3")
	victim.Kill(t)
	victim.Wipe(t)
	victim.Restart(t)
	snapshots := func() (count int) {
		for line := range strings.Lines(cluster.Log(victim.Name)) {
			if strings.Contains(line, "installed a snapshot") && strings.Contains(line, "group=1") {
				count++
			}
		}
		return count
	}
	began, before, healthy := time.Now(), appends.Load(), false
	for !healthy && (time.Since(began) < patience || snapshots() < 3) && time.Since(began) < 3*patience {
		time.Sleep(2 * time.Second)
		healthy = cluster.Status(t).Healthy && snapshots() > 0
	}
	took := time.Since(began)
	t.Logf("under %.0f appends a second: healthy=%v after %.0f s; the shard's snapshot was installed %d times",
		float64(appends.Load()-before)/took.Seconds(), healthy, took.Seconds(), snapshots())
	failed := !healthy || snapshots() > 2
	problems := cluster.Status(t).Problems

	stopLoad()
	load.Wait()
	began = time.Now()
	cluster.WaitHealthy(t)
	t.Logf("control: healthy %.0f s after the load had stopped", time.Since(began).Seconds())
	if failed {
		t.Errorf("the node did not catch up from its snapshot while the shard was being written: %+v", problems)
	}
}
