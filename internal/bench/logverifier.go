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

const verifiedFigure = "verified_mb"

// logVerifier looks after an archive's files: it counts their pieces when their
// time to settle is up, and then verifies and deletes the closed ones. Those
// two jobs do not wait for each other, since a count made late would flatter.
type logVerifier struct {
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
func (v *logVerifier) tend(ctx context.Context, stop <-chan struct{}) error {
	jobs := []func(context.Context) error{v.sweep, v.dispose}
	return each(ctx, len(jobs), len(jobs), func(ctx context.Context, i int) error { return repeat(ctx, stop, jobs[i]) })
}

func (v *logVerifier) sweep(ctx context.Context) error {
	now := time.Now()
	closed, open := v.archive.rotate(now)
	v.closed = append(v.closed, closed...)

	// Look a little early rather than late.
	restingSince := now.Add(-v.settle + 2*sweepInterval).UnixNano()
	atRest := func(log *archivedLog) bool { return log.users.Load() == 0 && log.lastWrite.Load() <= restingSince }
	var due, done []*archivedLog
	for _, log := range open {
		if atRest(log) {
			due = append(due, log)
		}
	}
	v.closed = slices.DeleteFunc(v.closed, func(log *archivedLog) bool {
		if !atRest(log) {
			return false
		}
		done = append(done, log)
		return true
	})
	if err := v.inspect(ctx, append(due, done...)); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.settled = append(v.settled, done...)
	return nil
}

// inspect counts the pieces of those logs that could have too many.
func (v *logVerifier) inspect(ctx context.Context, logs []*archivedLog) error {
	logs = slices.DeleteFunc(logs, func(log *archivedLog) bool { return !v.awaitsCount(log) })
	return each(ctx, len(logs), setupWorkers, func(ctx context.Context, i int) error {
		log := logs[i]
		_, size := log.Length()
		lastWrite := log.lastWrite.Load()
		pieces, err := v.archive.session.pieces(ctx, log.path)
		if err != nil {
			return err
		}
		rested := time.Since(time.Unix(0, lastWrite))
		if pieces > pieceBound(size) {
			if log.lastWrite.Load() != lastWrite || rested < v.settle-2*sweepInterval {
				return nil // it was written again, or still has time
			}
			v.fragmented.add(fmt.Errorf("%s has %d pieces for %d bytes", log.path, pieces, size))
		} else if log.scattered.Swap(false) {
			v.gathered.Add(1)
		}
		log.inspected.Store(lastWrite)
		v.counted.Add(1)
		v.mu.Lock()
		defer v.mu.Unlock()
		v.longestDelay = max(v.longestDelay, rested-v.settle)
		return nil
	})
}

func (v *logVerifier) dispose(ctx context.Context) error {
	v.mu.Lock()
	logs := v.settled
	v.settled = nil
	v.mu.Unlock()
	s := v.archive.session
	return each(ctx, len(logs), setupWorkers, func(ctx context.Context, i int) error {
		if err := logs[i].verify(ctx); err != nil {
			return err
		}
		_, size := logs[i].Length()
		if v.verifiedBytes.Add(size); s.Keep {
			return nil
		}
		return s.remove(ctx, logs[i].path)
	})
}

// finish deals with all files that are left once the load and tend have ended.
// It waits out the time to settle only for files that need it.
func (v *logVerifier) finish(ctx context.Context) error {
	closed, _ := v.archive.rotate(time.Now().Add(v.archive.rotation))
	v.closed = append(v.closed, closed...)
	for {
		if err := v.inspect(ctx, slices.Clone(v.closed)); err != nil {
			return err
		}
		if !slices.ContainsFunc(v.closed, v.awaitsCount) {
			break
		}
		if err := sleep(ctx, sweepInterval); err != nil {
			return err
		}
	}
	v.settled = append(v.settled, v.closed...)
	return v.dispose(ctx)
}

func (v *logVerifier) awaitsCount(log *archivedLog) bool {
	records, size := log.Length()
	return v.settle > 0 && size > 0 && records > pieceBound(size) && log.inspected.Load() != log.lastWrite.Load()
}

func (v *logVerifier) publish(r *Report) {
	const tolerableDelay = 5 * time.Second
	r.figure(verifiedFigure, megabytes(v.verifiedBytes.Load()))
	for _, err := range v.fragmented.examples {
		r.note("%v", err)
	}
	switch {
	case v.settle == 0:
		r.require(piecesCondition, false, "not waited for")
	case v.longestDelay > tolerableDelay:
		r.require(piecesCondition, false, "cannot tell: files were looked at up to %v late", v.longestDelay.Round(time.Second))
	default:
		r.require(piecesCondition, v.fragmented.count == 0, "%d had more, of %d with more appends than that", v.fragmented.count, v.counted.Load())
	}
}
