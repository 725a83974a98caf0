package chunks

import (
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// A client that moves many megabytes at once can fill its own link. Every store then seems slow, hedges triple the
// traffic, and all calls time out together. So it measures the link, and blames no store for the time that the link needs.
const (
	// A store is slow once a call has had hedgeShares times what it needs of the link, and silent after silentShares times.
	hedgeShares, silentShares = 3, 10
	// The link's speed is that of the last rememberedBytes, in calls long enough to show more than a round trip.
	rememberedBytes, leastMeasuredBytes = 8 << 20, 64 << 10
	// Until it is measured, and again after a timeout, a patient link is taken to be slow.
	guessedBytes, guessedSeconds = 128 << 10, 0.125
	// Where users wait, the link excuses only calls of longCallBytes or more, and only if one has succeeded within freshSpeed.
	longCallBytes, freshSpeed = 512 << 10, 2 * time.Second
	// A busy process finds all stores slow. So no call is hedged before usualCalls times the median one, up to longestUsualWait.
	usualCalls, longestUsualWait = 6, 250 * time.Millisecond
)

// link is one direction of the way to the stores. A patient one puts off timeouts too, and not only hedges.
type link struct {
	rt      task.Runtime
	patient bool
	median  *task.Quantile

	mu                sync.Mutex
	calls, bytesOnWay int
	// share is a clock that shows how much of the link a call has had: it runs at 1/n while there are n. It was last set at sharedAt.
	share, sharedAt time.Duration
	// The recent calls have moved so many bytes in so many seconds of their shares. The last ended at measuredAt.
	bytes, seconds float64
	measuredAt     time.Duration
}

func newLink(rt task.Runtime) *link {
	return &link{rt: rt, median: task.NewQuantile(2, time.Millisecond)}
}

func newPatientLink(rt task.Runtime) *link {
	l := newLink(rt)
	l.patient, l.bytes, l.seconds = true, guessedBytes, guessedSeconds
	return l
}

func (l *link) covers(bytes int) bool { return l.patient || bytes >= longCallBytes }

// advance needs the lock.
func (l *link) advance() time.Duration {
	now := l.rt.Elapsed()
	l.share, l.sharedAt = l.share+(now-l.sharedAt)/time.Duration(max(l.calls, 1)), now
	return l.share
}

func (l *link) now() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.advance()
}

// carry makes a call that moves so many bytes.
func (l *link) carry(bytes int, call func() error) (err error) {
	defer func(began time.Duration) {
		if err == nil {
			l.median.Note(min(l.rt.Elapsed()-began, longestUsualWait/usualCalls))
		}
	}(l.rt.Elapsed())
	if !l.covers(bytes) {
		return call()
	}
	l.mu.Lock()
	began := l.advance()
	l.calls, l.bytesOnWay = l.calls+1, l.bytesOnWay+bytes
	l.mu.Unlock()
	err = call()
	l.mu.Lock()
	defer l.mu.Unlock()
	took := l.advance() - began
	if l.calls, l.bytesOnWay = l.calls-1, l.bytesOnWay-bytes; err == nil && bytes >= leastMeasuredBytes {
		kept := rememberedBytes / max(l.bytes, rememberedBytes)
		l.bytes, l.seconds, l.measuredAt = kept*l.bytes+float64(bytes), kept*l.seconds+took.Seconds(), l.sharedAt
	}
	return err
}

// excuses reports whether so many bytes have yet to get some shares since a time. A short call may wait behind a long one.
func (l *link) excuses(since time.Duration, bytes, shares int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.patient && (l.bytes == 0 || l.rt.Elapsed()-l.measuredAt > freshSpeed) {
		return false
	}
	return l.calls > 0 && (l.advance()-since).Seconds() < float64(shares*max(bytes, l.bytesOnWay/l.calls))*l.seconds/l.bytes
}

// doubt forgets a speed that may no longer hold. Calls that all time out would never show that.
func (l *link) doubt() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes/l.seconds > guessedBytes/guessedSeconds {
		l.bytes, l.seconds = guessedBytes, guessedSeconds
	}
}

// wait is Runtime.Wait for a call of so many bytes that has just begun.
func (l *link) wait(ctx context.Context, ready <-chan struct{}, timeout time.Duration, bytes int) bool {
	if timeout != task.Forever {
		timeout = max(timeout, usualCalls*l.median.Value())
	}
	if !l.covers(bytes) {
		return l.rt.Wait(ctx, ready, timeout)
	}
	for since := l.now(); !l.rt.Wait(ctx, ready, timeout); {
		if ctx.Err() != nil || !l.excuses(since, bytes, hedgeShares) {
			return false
		}
	}
	return true
}

// withTimeout is Runtime.WithTimeout for work that moves so many bytes.
func (l *link) withTimeout(ctx context.Context, timeout time.Duration, bytes int) (context.Context, context.CancelFunc) {
	if !l.patient {
		return l.rt.WithTimeout(ctx, timeout)
	}
	return l.withRunningTime(ctx, timeout, bytes)
}

// withRunningTime is task.WithRunningTime for such work.
func (l *link) withRunningTime(ctx context.Context, limit time.Duration, bytes int) (context.Context, context.CancelFunc) {
	if !l.patient {
		return task.WithRunningTime(ctx, l.rt, limit)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	since := l.now()
	l.rt.Go(func() {
		usual, stop := task.WithRunningTime(ctx, l.rt, limit)
		defer stop()
		l.rt.Wait(usual, nil, task.Forever)
		for ctx.Err() == nil && l.excuses(since, bytes, silentShares) {
			task.Sleep(ctx, l.rt, time.Second)
		}
		if ctx.Err() == nil {
			l.doubt()
			cancel(context.DeadlineExceeded)
		}
	})
	return ctx, func() { cancel(nil) }
}
