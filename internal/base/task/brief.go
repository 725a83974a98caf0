package task

import (
	"sync/atomic"
	"time"
)

// BriefMutex is for what thousands of goroutines each hold for a moment, and never across a wait.
//
// A sync.Mutex that has once kept a goroutine waiting for a millisecond, as when the kernel preempts its holder, serves all in turn,
// with a switch of goroutines for each. If they come faster than that, the queue never ends: a lock convoy. Here there is
// no queue, and each waiter tries again by itself (journal/the-stall-of-new-connections.md).
type BriefMutex struct{ held atomic.Bool }

// Lock spins for a few microseconds before it sleeps. The simulation does neither, as its tasks yield only when they wait.
func (m *BriefMutex) Lock() {
	for pause := 50 * time.Microsecond; !m.spin(); pause = min(2*pause, 4*time.Millisecond) {
		time.Sleep(pause)
	}
}

func (m *BriefMutex) spin() bool {
	const looks = 10_000
	for range looks {
		if !m.held.Load() && m.held.CompareAndSwap(false, true) {
			return true
		}
	}
	return false
}

// Unlock wakes nobody.
func (m *BriefMutex) Unlock() { m.held.Store(false) }
