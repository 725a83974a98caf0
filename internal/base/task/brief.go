package task

import (
	"sync"
	"sync/atomic"
	"time"
)

// BriefMutex is for what thousands of goroutines each hold for a moment, and never across a wait.
//
// A sync.Mutex that has once kept a goroutine waiting for a millisecond, as when the kernel preempts its holder, serves all in turn,
// with a switch of goroutines for each. If they come faster than that, the queue never ends: a lock convoy. Here a newcomer
// may always pass the queue, which therefore drains (journal/the-stall-of-new-connections.md).
type BriefMutex struct {
	held atomic.Bool
	// queue has those that have spun in vain. Only its first goes on trying.
	queue sync.Mutex
}

// Lock spins for a few microseconds before it sleeps.
func (m *BriefMutex) Lock() {
	if m.held.CompareAndSwap(false, true) || m.spin() {
		return
	}
	m.queue.Lock()
	defer m.queue.Unlock()
	for !m.spin() {
		time.Sleep(50 * time.Microsecond) // The simulation never gets here, as its tasks yield only when they wait.
	}
}

func (m *BriefMutex) spin() bool {
	const looks = 20_000
	for range looks {
		if !m.held.Load() && m.held.CompareAndSwap(false, true) {
			return true
		}
	}
	return false
}

// Unlock wakes nobody.
func (m *BriefMutex) Unlock() { m.held.Store(false) }
