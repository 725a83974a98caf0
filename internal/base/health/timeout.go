package health

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

// transferTimeout is what a context of Link.WithTimeout knows of its transfer's turns.
type transferTimeout struct {
	link *Link
	// waiting counts the turns that it waits for, and since is when it last got one.
	waiting atomic.Int32
	since   atomic.Pointer[moment]
}

func (t *transferTimeout) resume() {
	t.since.Store(new(t.link.now()))
	t.waiting.Add(-1)
}

// WithTimeout is Runtime.WithTimeout for a transfer of so many bytes. That of a long one measures a lack of progress. It
// is put off while calls succeed, until the transfer has had many times the share of the link that it needs.
func (l *Link) WithTimeout(ctx context.Context, limit time.Duration, bytes int) (context.Context, context.CancelFunc) {
	if !l.covers(bytes) {
		return l.rt.WithTimeout(ctx, limit)
	}
	return l.WithRunningTime(ctx, limit, bytes)
}

// WithRunningTime is task.WithRunningTime for such a transfer.
func (l *Link) WithRunningTime(ctx context.Context, limit time.Duration, bytes int) (context.Context, context.CancelFunc) {
	if !l.covers(bytes) {
		return task.WithRunningTime(ctx, l.rt, limit)
	}
	const steps = 20
	t, began, step := &transferTimeout{link: l}, new(l.now()), limit/steps
	t.since.Store(began)
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, l, t))
	stop := l.rt.AfterFunc(step, func() {
		// Both count steps, so that a pause of the process uses up only one.
		ran, silent := stopwatch[*moment]{event: began}, stopwatch[time.Duration]{}
		for ok := true; ok; ok = task.Sleep(ctx, l.rt, step) {
			waiting, since := t.waiting.Load() > 0, t.since.Load()
			heardAt, silence, owed := l.standing(*since, bytes)
			isOver, isSilent := ran.add(step, since) >= limit, silent.add(step, heardAt) >= max(silence, limit)
			if isSilent || isOver && !owed && !waiting {
				l.doubt(*since)
				cancel(context.DeadlineExceeded)
			}
		}
	})
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// stopwatch adds up the time since an event.
type stopwatch[Event comparable] struct {
	event Event
	time  time.Duration
}

func (s *stopwatch[Event]) add(step time.Duration, latest Event) time.Duration {
	if latest != s.event {
		*s = stopwatch[Event]{event: latest}
	}
	s.time += step
	return s.time
}

// standing returns when a call last succeeded, how long the next may take, and whether a transfer has yet to get its shares.
func (l *Link) standing(since moment, bytes int) (heardAt, silence time.Duration, owed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	speed := l.speed()
	if l.heardAt <= since.at {
		speed = min(speed, guessedBytesPerSecond)
	}
	silence = min(max(flow.Cost(int64(l.bytesOnWay), min(speed, guessedBytesPerSecond)/2), l.config.Silence), longestSilence)
	return l.heardAt, silence, l.owes(since, silentShares, bytes, speed)
}

// doubt forgets a speed that no call has borne out since a moment. Calls that all time out would never show that it no longer holds.
func (l *Link) doubt(since moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.heardAt <= since.at && l.speed() >= guessedBytesPerSecond {
		l.bytes, l.seconds, l.doubted = 0, 0, true
	}
}
