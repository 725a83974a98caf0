package lifecycle_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// A log of these pieces is due for a repack at once, and is consumed by one swap.
const (
	logPieces     = 512
	logPieceBytes = 16 * kib
	logBytes      = logPieces * logPieceBytes
)

// A frozenRepack has written a part of its new chunks, and cannot have sent its swap.
type frozenRepack struct {
	node    *testcluster.Node
	file    testcluster.File
	content []byte
	// outcome gives the answer of a repack that was asked for by a request.
	outcome func() testcluster.Answer
}

// freezeRequestedRepack writes a log with those headers, asks the second
// gateway to repack it, and pauses that gateway in mid-copy.
func freezeRequestedRepack(t *testing.T, cluster *testcluster.Cluster, key string, headers ...string) frozenRepack {
	t.Helper()
	return freeze(t, cluster, cluster.Node("gateway-2"), key, headers, func(file testcluster.File) func() testcluster.Answer {
		return inBackground(t, func() (testcluster.Answer, error) {
			return cluster.Gateway(1).Try(t.Context(), "POST", file.Path()+"?repack", nil)
		})
	})
}

// freezeBackgroundRepack does the same to the repacker, and leaves repacking resumed.
func freezeBackgroundRepack(t *testing.T, cluster *testcluster.Cluster, key string) frozenRepack {
	t.Helper()
	repacker := cluster.Node("repacker-1")
	return freeze(t, cluster, repacker, key, nil, func(testcluster.File) func() testcluster.Answer {
		repacker.Pause(t)
		cluster.ResumeRepack(t)
		repacker.Resume(t)
		return nil
	})
}

// freeze watches the disks for the copy to begin. A copy can end before the
// signal lands; that proves nothing either way, so it is set up again.
func freeze(t *testing.T, cluster *testcluster.Cluster, node *testcluster.Node, key string, headers []string,
	begin func(testcluster.File) func() testcluster.Answer,
) frozenRepack {
	t.Helper()
	for attempt := range 10 {
		cluster.PauseRepack(t)
		file := cluster.File(t, fmt.Sprint(key, "-", attempt))
		file.Put(nil, headers...)
		content := file.AppendPieces(logPieces, logPieceBytes)
		extents, before := file.Layout().Extents, measureDisk(cluster)
		outcome := begin(file)
		for deadline := time.Now().Add(testcluster.Timeout); !copying(measureDisk(cluster).since(before)); {
			if time.Now().After(deadline) {
				t.Fatalf("%s has not begun to copy", node.Name)
			}
			time.Sleep(100 * time.Microsecond)
		}
		node.Pause(t)
		if sameChunks(file.Layout().Extents, extents) && measureDisk(cluster).since(before).total() < copies*logBytes {
			return frozenRepack{node, file, content, outcome}
		}
		node.Resume(t)
		if outcome != nil {
			outcome()
		}
		file.Do("DELETE", "", nil)
	}
	t.Fatalf("%s was never caught in mid-copy", node.Name)
	return frozenRepack{}
}

// copying tells a repack's output from the last appends arriving late at a slow store,
// and from a deleted copy, whose file comes back under the name of a spare.
func copying(gained diskUse) bool {
	maps.DeleteFunc(gained, func(path string, _ int64) bool { return filepath.Ext(path) == ".spare" })
	return len(gained) > 0 && slices.Max(slices.Collect(maps.Values(gained))) > mib
}

func sameChunks(a, b []testcluster.Extent) bool {
	return slices.EqualFunc(a, b, func(a, b testcluster.Extent) bool {
		return a.Offset == b.Offset && a.Length == b.Length && a.Chunk == b.Chunk
	})
}

// inBackground starts a request, and returns a function that waits for its
// answer. A broken exchange gives status 0.
func inBackground(t *testing.T, send func() (testcluster.Answer, error)) func() testcluster.Answer {
	var answer testcluster.Answer
	done := make(chan struct{})
	go func() {
		defer close(done)
		var err error
		if answer, err = send(); err != nil {
			answer = testcluster.Answer{Request: err.Error()}
		}
	}()
	return func() testcluster.Answer {
		t.Helper()
		<-done
		return answer
	}
}
