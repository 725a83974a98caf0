package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// sweepInterval is short so that verifying and deleting come as a steady trickle.
const sweepInterval = 250 * time.Millisecond

// archivist looks after an archive's files: it counts their pieces when their
// time to settle is up, and then verifies and deletes the closed ones. Those
// two jobs do not wait for each other, since a count made late would flatter.
type archivist struct {
	archive *archive
	settle  time.Duration

	closed []*archivedLog // and not yet counted; belongs to the sweep

	mu           sync.Mutex
	settled      []*archivedLog // and not yet verified
	longestDelay time.Duration  // of a count

	counted, verifiedBytes atomic.Int64
	fragmented             incidents
	// gathered counts the files that were seen scattered after a burst, and then settled.
	gathered atomic.Int64
}

// tend works until stop is closed, and finishes the files that it has in hand.
func (a *archivist) tend(ctx context.Context, stop <-chan struct{}) error {
	jobs := []func(context.Context) error{a.sweep, a.dispose}
	return each(ctx, len(jobs), len(jobs), func(ctx context.Context, i int) error { return repeat(ctx, stop, jobs[i]) })
}

func (a *archivist) sweep(ctx context.Context) error {
	now := time.Now()
	closed, open := a.archive.rotate(now)
	a.closed = append(a.closed, closed...)

	// Look a little early rather than late.
	restingSince := now.Add(-a.settle + 2*sweepInterval).UnixNano()
	atRest := func(log *archivedLog) bool { return log.users.Load() == 0 && log.lastWrite.Load() <= restingSince }
	var due, done []*archivedLog
	for _, log := range open {
		if atRest(log) {
			due = append(due, log)
		}
	}
	a.closed = slices.DeleteFunc(a.closed, func(log *archivedLog) bool {
		if !atRest(log) {
			return false
		}
		done = append(done, log)
		return true
	})
	if err := a.inspect(ctx, append(due, done...)); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.settled = append(a.settled, done...)
	return nil
}

// inspect counts the pieces of those logs that could have too many.
func (a *archivist) inspect(ctx context.Context, logs []*archivedLog) error {
	logs = slices.DeleteFunc(logs, func(log *archivedLog) bool { return !a.awaitsCount(log) })
	return each(ctx, len(logs), choreWorkers, func(ctx context.Context, i int) error {
		log := logs[i]
		records, size := log.Length()
		lastWrite := log.lastWrite.Load()
		pieces, err := a.archive.session.pieces(ctx, log.path)
		if err != nil {
			return err
		}
		rested := time.Since(time.Unix(0, lastWrite))
		if pieces > pieceBound(size) {
			if recordsNow, _ := log.Length(); recordsNow != records || rested < a.settle-2*sweepInterval {
				return nil // it was written again, or still has time
			}
			a.fragmented.add(fmt.Errorf("%s has %d pieces for %d bytes", log.path, pieces, size))
		} else if log.scattered.Swap(false) {
			a.gathered.Add(1)
		}
		log.inspected.Store(lastWrite)
		a.counted.Add(1)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.longestDelay = max(a.longestDelay, rested-a.settle)
		return nil
	})
}

func (a *archivist) dispose(ctx context.Context) error {
	a.mu.Lock()
	logs := a.settled
	a.settled = nil
	a.mu.Unlock()
	s := a.archive.session
	return each(ctx, len(logs), choreWorkers, func(ctx context.Context, i int) error {
		if err := logs[i].verify(ctx); err != nil {
			return err
		}
		_, size := logs[i].Length()
		if a.verifiedBytes.Add(size); s.Keep {
			return nil
		}
		return s.remove(ctx, logs[i].path)
	})
}

// finish deals with all files that are left once the load and tend have ended.
// It waits out the time to settle only for files that need it.
func (a *archivist) finish(ctx context.Context) error {
	closed, _ := a.archive.rotate(time.Now().Add(a.archive.rotation))
	a.closed = append(a.closed, closed...)
	for {
		if err := a.inspect(ctx, slices.Clone(a.closed)); err != nil {
			return err
		}
		if !slices.ContainsFunc(a.closed, a.awaitsCount) {
			break
		}
		if err := sleep(ctx, sweepInterval); err != nil {
			return err
		}
	}
	a.settled = append(a.settled, a.closed...)
	return a.dispose(ctx)
}

func (a *archivist) awaitsCount(log *archivedLog) bool {
	records, size := log.Length()
	return a.settle > 0 && size > 0 && records > pieceBound(size) && log.inspected.Load() != log.lastWrite.Load()
}

func (a *archivist) publish(r *Report) {
	const tolerableDelay = 5 * time.Second
	r.figure("verified_mb", megabytes(a.verifiedBytes.Load()))
	for _, err := range a.fragmented.examples {
		r.note("%v", err)
	}
	switch {
	case a.settle == 0:
		r.require(piecesCondition, false, "not waited for")
	case a.longestDelay > tolerableDelay:
		r.require(piecesCondition, false, "cannot tell: files were looked at up to %v late", a.longestDelay.Round(time.Second))
	default:
		r.require(piecesCondition, a.fragmented.count == 0, "%d had more, of %d with more appends than that", a.fragmented.count, a.counted.Load())
	}
}
