package task

import (
	"context"
	"sync/atomic"
	"time"
)

// Sleep pauses, and reports whether ctx is still alive afterwards.
func Sleep(ctx context.Context, rt Runtime, pause time.Duration) bool {
	rt.Wait(ctx, nil, max(pause, 0))
	return ctx.Err() == nil
}

// Jitter is a random time under spread. In a pause, it lets those who started together drift apart.
func Jitter(rt Runtime, spread time.Duration) time.Duration {
	return time.Duration(rt.Random() % uint64(spread))
}

// Signal wakes one waiter. Notifications that nobody has taken yet merge.
type Signal chan struct{}

// NewSignal returns a Signal that has not been notified.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Each calls work for 0 to count-1, at most limit at a time, and returns when
// all calls have.
func Each(rt Runtime, count, limit int, work func(i int)) {
	workers := min(count, limit)
	if workers == 0 {
		return
	}
	var next, finished atomic.Int64
	done := make(chan struct{})
	run := func() {
		for i := next.Add(1) - 1; i < int64(count); i = next.Add(1) - 1 {
			work(int(i))
		}
		if finished.Add(1) == int64(workers) {
			close(done)
		}
	}
	for range workers - 1 {
		rt.Go(run)
	}
	run()
	rt.Wait(context.Background(), done, Forever)
}

// All runs the jobs concurrently and returns when all have.
func All(rt Runtime, jobs ...func()) {
	Each(rt, len(jobs), len(jobs), func(i int) { jobs[i]() })
}

// Future is the result of work that runs in the background.
type Future[T any] struct {
	rt    Runtime
	done  chan struct{}
	value T
	err   error
}

// Start runs work in the background.
func Start[T any](rt Runtime, work func() (T, error)) *Future[T] {
	f := &Future[T]{rt: rt, done: make(chan struct{})}
	rt.Go(func() {
		f.value, f.err = work()
		close(f.done)
	})
	return f
}

// Finished returns a Future whose work is over already.
func Finished[T any](rt Runtime, value T, err error) *Future[T] {
	f := &Future[T]{rt: rt, done: make(chan struct{}), value: value, err: err}
	close(f.done)
	return f
}

// Result waits for the work, which must end by itself.
func (f *Future[T]) Result() (T, error) {
	f.rt.Wait(context.Background(), f.done, Forever)
	return f.value, f.err
}

// Backoff spaces out retries: each pause is about twice the last, up to Longest.
type Backoff struct {
	First, Longest time.Duration
	last           time.Duration
}

// Sleep takes the next pause, and reports whether ctx is still alive.
func (b *Backoff) Sleep(ctx context.Context, rt Runtime) bool { return Sleep(ctx, rt, b.Next(rt)) }

// Next returns the length of the next pause, for a caller that sleeps by itself.
func (b *Backoff) Next(rt Runtime) time.Duration {
	b.last = min(max(2*b.last, b.First), b.Longest)
	return b.last/2 + Jitter(rt, b.last)
}

// Grain is the spacing of the moments at which a process's periodic work wakes up. In an idle
// process, waking costs more than the work does, so timers that are close should fire together.
const Grain = 100 * time.Millisecond

// ToGrain shortens or lengthens a pause by up to half a Grain, so that it ends at such a moment.
func ToGrain(rt Runtime, pause time.Duration) time.Duration {
	now := rt.Elapsed()
	return (now + pause).Round(Grain) - now
}

// Every calls work with a pause in between, until ctx ends. A pause may be up to a quarter shorter.
func Every(ctx context.Context, rt Runtime, pause time.Duration, work func()) {
	for ctx.Err() == nil {
		work()
		next := pause - Jitter(rt, pause/4)
		for _, near := range []time.Duration{next, next - Grain/2, next + Grain/2} {
			if aligned := ToGrain(rt, near); aligned > pause-pause/4 && aligned <= pause {
				next = aligned
				break
			}
		}
		Sleep(ctx, rt, next)
	}
}

// WithRunningTime is like WithTimeout, but a pause of the process, however long, uses up at most a twentieth of the time.
// So work that a pause has interrupted is still tried again. Its context's cause is context.DeadlineExceeded.
func WithRunningTime(ctx context.Context, rt Runtime, limit time.Duration) (context.Context, context.CancelFunc) {
	const steps = 20
	ctx, cancel := context.WithCancelCause(ctx)
	stop := rt.AfterFunc(limit/steps, func() {
		for range steps - 1 {
			if !Sleep(ctx, rt, limit/steps) {
				return
			}
		}
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
