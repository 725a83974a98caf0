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
type BriefMutex struct {
	held    atomic.Bool
	waiters atomic.Int32
}

// Lock spins for some microseconds before it sleeps. The simulation does neither, as its tasks yield only when they wait.
//
// A crowd must not take the cores from a holder that was preempted. So it does not spin, and the larger it is, the longer it sleeps.
func (m *BriefMutex) Lock() {
	const crowd, longestPause, pausePerWaiter = 64, 4 * time.Millisecond, 4 * time.Microsecond
	if m.try() {
		return
	}
	m.waiters.Add(1)
	defer m.waiters.Add(-1)
	for pause := 50 * time.Microsecond; !m.try(); {
		waiters := m.waiters.Load()
		if waiters < crowd && m.spin() {
			return
		}
		time.Sleep(pause)
		pause = min(2*pause, max(longestPause, time.Duration(waiters)*pausePerWaiter))
	}
}

func (m *BriefMutex) try() bool { return !m.held.Load() && m.held.CompareAndSwap(false, true) }

// spin outlasts a few holders that each miss the caches, since the shortest sleep of a node takes a millisecond.
// It counts its looks too, because a test's clock may stand still.
func (m *BriefMutex) spin() bool {
	const mostLooks, longest = 1000, 30 * time.Microsecond
	for looks, began := 0, time.Now(); looks < mostLooks && time.Since(began) < longest; looks++ {
		if m.try() {
			return true
		}
	}
	return false
}

// Unlock wakes nobody.
func (m *BriefMutex) Unlock() { m.held.Store(false) }
