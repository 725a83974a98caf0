// Package task hands time, randomness and concurrency to the rest of Quarry.
//
// Code that starts goroutines only with Go, blocks only in Wait (or in a disk
// or network call), holds no mutex while it blocks, and lets no map's order
// decide anything, runs unchanged under the seeded simulation.
package task

import (
	"context"
	"math/rand/v2"
	"runtime/metrics"
	"syscall"
	"time"
)

// Forever is the timeout of a Wait that has none.
const Forever time.Duration = -1

// Runtime is one process's view of time, chance and its own goroutines.
type Runtime interface {
	// Now reads the wall clock, which may jump either way.
	Now() time.Time
	// Elapsed reads a clock that never jumps. Its zero is arbitrary.
	Elapsed() time.Duration
	// Random returns 64 random bits.
	Random() uint64
	// Go runs work concurrently.
	Go(work func())
	// AfterFunc runs work concurrently once a delay has passed, unless stop is called first.
	AfterFunc(delay time.Duration, work func()) (stop func())
	// Wait reports whether it could receive from ready before ctx ended or
	// the timeout passed. A nil channel is never ready.
	Wait(ctx context.Context, ready <-chan struct{}, timeout time.Duration) bool
	// WithTimeout is context.WithTimeout on this runtime's clock.
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// ThreadWaits counts a sample of the times so far that a goroutine could run, and those of them at which it waited for LongThreadWait.
	ThreadWaits() (all, long uint64)
	// CPUTime is how much the process has used so far.
	CPUTime() time.Duration
}

// LongThreadWait is more than a goroutine waits for a thread in a process that has CPU to spare.
const LongThreadWait = time.Millisecond

// System is the Runtime of a real process.
func System() Runtime { return &system{started: time.Now()} }

type system struct{ started time.Time }

func (*system) Now() time.Time           { return time.Now() }
func (s *system) Elapsed() time.Duration { return time.Since(s.started) }
func (*system) Random() uint64           { return rand.Uint64() }
func (*system) Go(work func())           { go withStack(work) }

func (*system) AfterFunc(delay time.Duration, work func()) (stop func()) {
	timer := time.AfterFunc(delay, func() { withStack(work) })
	return func() { timer.Stop() }
}

func (*system) Wait(ctx context.Context, ready <-chan struct{}, timeout time.Duration) bool {
	if timeout == Forever && ctx.Done() == nil {
		<-ready
		return true
	}
	select {
	case <-ready:
		return true
	default:
	}
	var expired <-chan time.Time
	if timeout != Forever {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-ready:
		return true
	case <-expired:
		return false
	case <-ctx.Done():
		return false
	}
}

func (*system) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

func (*system) ThreadWaits() (all, long uint64) { return ThreadWaitsOver(LongThreadWait) }

func (*system) CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ThreadWaitsOver is ThreadWaits of this process, for another length.
func ThreadWaitsOver(length time.Duration) (all, long uint64) {
	sample := [1]metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample[:])
	histogram := sample[0].Value.Float64Histogram()
	for i, count := range histogram.Counts {
		if all += count; histogram.Buckets[i] >= length.Seconds() {
			long += count
		}
	}
	return all, long
}
