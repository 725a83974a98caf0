package lifecycle_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// settledPieces is the most pieces that a file at rest may have.
func settledPieces(size int64) int64 { return 32 + size/mib }

// awaitSettled waits until the file's first bytes are in few pieces.
func awaitSettled(file testcluster.File, size int64) {
	file.T.Helper()
	testcluster.Eventually(file.T, testcluster.Timeout, func() error {
		var pieces int64
		for _, extent := range file.Layout().Extents {
			if extent.Offset < size {
				pieces++
			}
		}
		if pieces > settledPieces(size) {
			return fmt.Errorf("the first %d bytes of %s are in %d pieces", size, file.Key, pieces)
		}
		return nil
	})
}

// In SeaweedFS PR 10678, 50 appends a second starved every repack. JuiceFS
// discussion 7713 saw each byte rewritten 23 times.
func TestHotFileIsRepackedUpToItsTail(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		perSecond int
		headers   []string
	}{
		"50 appends a second":         {50, nil},
		"2,000 appends a second":      {2000, nil},
		"appends that move an expiry": {500, []string{"Quarry-TTL: 3600", "Quarry-TTL-Anchor: modified"}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startPaused(t, testcluster.Options{})
			log := cluster.File(t, "hot")
			log.Put(nil, c.headers...)
			backlog := log.AppendPieces(6000, 4*kib)
			appends := startLoad(t, cluster, c.perSecond, log.Key)
			cluster.ResumeRepack(t)
			for range 3 {
				appends.awaitMore(min(4*c.perSecond, 2000))
				awaitSettled(log, log.Head().Int(t, "Quarry-Size"))
			}
			appends.finish(sample{log.Key: backlog})

			status := cluster.Status(t)
			if repack := status.Repack; repack.Committed == 0 || repack.Refused*20 >= repack.Committed+repack.Refused {
				t.Errorf("5 %% or more of the swaps were refused: %+v", repack)
			}
			if status.Repack.BytesWritten > 5*status.WrittenBytes {
				t.Errorf("%d bytes were repacked for %d written", status.Repack.BytesWritten, status.WrittenBytes)
			}
		})
	}
}

// In SeaweedFS PR 10678 a repack held the file's lock.
func TestFrozenRepackerDelaysNoWrite(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	repack := freezeBackgroundRepack(t, cluster, "log")
	// A write that waited for the repacker would wait for its lease to end, which takes 45 s.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, write := range []struct{ method, query, body string }{
		{"POST", "?append", "more"}, {"PATCH", "?offset=0", "over"}, {"POST", "?truncate=4", ""},
		{"POST", "?tier=cold", ""}, {"POST", "?link=default/link", ""},
	} {
		answer, err := repack.file.Once(ctx, write.method, write.query, []byte(write.body))
		if err != nil {
			t.Fatalf("%v: %v", write, err)
		}
		answer.Want(t, 200)
	}
	repack.node.Resume(t)
	cluster.WaitStatus(t, "the refusal", func(s testcluster.Status) bool { return s.Repack.Refused > 0 })
	repack.file.WantContent([]byte("over"))
}

// SeaweedFS merges inside a user's 1,000th append, and JuiceFS inside the 2,500th.
func TestOnlyTheRepackerRepacksAndOnlyWhileResumed(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	long, short := cluster.File(t, "long"), cluster.File(t, "short")
	files := sample{long.Key: long.AppendPieces(3000, 100)}
	for range 100 {
		short.Append([]byte("x"))
		files[short.Key] = append(files[short.Key], 'x')
	}
	status := cluster.WaitStatus(t, "an overdue backlog", func(s testcluster.Status) bool {
		return s.Repack.BacklogFiles == 2 && s.Repack.OverdueSeconds > 5
	})
	if !status.Repack.Paused || status.Repack.Committed != 0 || status.Repack.BytesWritten != 0 {
		t.Fatalf("while paused: %+v", status.Repack)
	}

	cluster.ResumeRepack(t)
	cluster.WaitStatus(t, "an empty backlog", func(s testcluster.Status) bool {
		return s.Repack.BacklogFiles == 0 && s.Repack.Committed >= 2 && s.Repack.BytesWritten > 0 && !s.Repack.Paused
	})
	for key, content := range files {
		if pieces := cluster.File(t, key).WantContent(content).Int(t, "Quarry-Extents"); pieces > settledPieces(0) {
			t.Errorf("%s has %d pieces", key, pieces)
		}
	}
}
