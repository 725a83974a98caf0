package kv

import (
	"bytes"
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble keeps a deleted key as a tombstone until a compaction meets it, and every scan that
// passes there steps over it. Where very many neighbours were deleted, such as the pages of a
// truncated file, a scan for one key would take milliseconds, for as long as the memtable takes
// to fill. So a scan that has stepped over many has its range compacted at once.
const (
	// Stepping over mostSkipped records costs a scan a millisecond or two.
	mostSkipped = 16 << 10
	// mostSkippedEach leaves a long scan alone that meets a few old versions of each key.
	mostSkippedEach = 8
	// After a compaction the compactor pauses this many times as long as it took (a duty cycle).
	compactorIdleFactor = 4
)

type keyRange struct{ from, to []byte }

// compactor compacts one range at a time, and forgets the requests that come meanwhile: the next slow scan repeats them.
type compactor struct {
	requests chan keyRange
	cancel   context.CancelFunc
	done     chan struct{}
}

func startCompactor(db *pebble.DB, logger *slog.Logger) *compactor {
	ctx, cancel := context.WithCancel(context.Background())
	c := &compactor{requests: make(chan keyRange), cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(c.done)
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case r := <-c.requests:
				began := time.Now()
				err := db.Compact(ctx, r.from, r.to, false) // If the disk has failed, the next write says so.
				logger.Debug("compacted a range of deleted keys", "from", r.from, "took", time.Since(began), "error", err)
				select {
				case <-ctx.Done():
				case <-time.After(compactorIdleFactor * time.Since(began)):
				}
			}
		}
	}()
	return c
}

// noteScan looks at an iterator over [from, to) that has stopped, after it yielded some keys.
func (c *compactor) noteScan(iterator *pebble.Iterator, from, to []byte, yielded uint64) {
	if iterator.Stats().InternalStats.PointCount < mostSkipped+mostSkippedEach*yielded {
		return
	}
	if iterator.Valid() && bytes.Compare(from, iterator.Key()) < 0 {
		to = iterator.Key()
	}
	select {
	case c.requests <- keyRange{bytes.Clone(from), bytes.Clone(to)}:
	default:
	}
}

func (c *compactor) stop() {
	c.cancel()
	<-c.done
}
