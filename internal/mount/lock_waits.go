package mount

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// releaseWait is how long after a close its RELEASE is waited for. The kernel sends that in the background, and only after the last close.
const releaseWait = time.Second

// closing tells whether a handle with locks may have had its last close, which ends a flock and the locks of an open file description.
type closing struct {
	mu sync.Mutex
	// locked says that it has had a lock, and locker is the process that took the last. No close is the last before one by that process.
	locked bool
	locker uint32
	// at is zero until then.
	at time.Time
}

func (c *closing) noteLocker(process uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.locked, c.locker, c.at = true, process, time.Time{}
}

func (c *closing) noteClose(thread uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.locked && (!c.at.IsZero() || !isOfOtherProcess(thread, c.locker)) {
		c.at = time.Now()
	}
}

// isOfOtherProcess is false if either is hidden from the mount, or the process has ended.
func isOfOtherProcess(thread, process uint32) bool {
	_, threadErr := os.Stat(fmt.Sprintf("/proc/%d/task/%d", process, thread))
	_, processErr := os.Stat(fmt.Sprintf("/proc/%d", process))
	return thread != 0 && threadErr != nil && processErr == nil
}

func (c *closing) timeLeft() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Until(c.at.Add(releaseWait))
}

// lastingObstacles waits for a moment while all of a lock's obstacles may be about to go.
func (l *locks) lastingObstacles(wanted lock) []lock {
	for end := time.Now().Add(releaseWait); ; {
		found, freed := l.obstacles(wanted)
		left := time.Until(end)
		for _, held := range found {
			left = min(left, held.by.closing.timeLeft())
		}
		if len(found) == 0 || left <= 0 {
			return found
		}
		select {
		case <-freed:
		case <-time.After(left):
		}
	}
}

// lockWaits has the record locks that are waited for, in all files. As on a disk, a flock takes no part in the search for deadlocks.
type lockWaits struct {
	mu      sync.Mutex
	waiting []*lock
}

// begin reports false if the owners that a lock would wait for wait in turn for its own. It may be called again for a lock.
func (w *lockWaits) begin(wanted *lock) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.endLocked(wanted)
	followed := map[uint64]bool{}
	for chain := []*lock{wanted}; len(chain) > 0; chain = chain[1:] {
		obstacles, _ := chain[0].by.file.locks.obstacles(*chain[0])
		for _, held := range obstacles {
			if held.owner == wanted.owner {
				return false
			}
			for _, next := range w.waiting {
				if next.owner == held.owner && !followed[held.owner] {
					chain = append(chain, next)
				}
			}
			followed[held.owner] = true
		}
	}
	w.waiting = append(w.waiting, wanted)
	return true
}

func (w *lockWaits) end(wanted *lock) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.endLocked(wanted)
}

func (w *lockWaits) endLocked(wanted *lock) {
	w.waiting = slices.DeleteFunc(w.waiting, func(l *lock) bool { return l == wanted })
}
