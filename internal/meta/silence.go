package meta

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// silentFor outlasts the election that follows a node's silence, and a second one.
const silentFor = 5 * time.Second

// silences are the meta nodes that lately let an attempt time out. Each further
// attempt there would cost as much again, in whichever group, so they get one only
// when another replica says that it has just heard them lead.
type silences struct {
	// last is when the last silence ends. It spares a healthy cluster the mutex.
	last  atomic.Int64
	mu    sync.Mutex
	until map[uint64]time.Duration
}

func (s *silences) note(node uint64, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = map[uint64]time.Duration{}
	}
	s.until[node] = now + silentFor
	s.last.Store(int64(now + silentFor))
}

func (s *silences) end(node uint64, now time.Duration) {
	if int64(now) < s.last.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.until, node)
	}
}

// avoid returns a node, or if that is silent the next of the replicas that is not.
func (s *silences) avoid(node uint64, replicas []uint64, now time.Duration) uint64 {
	if int64(now) >= s.last.Load() {
		return node
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	candidate := node
	for range len(replicas) + 1 {
		if now >= s.until[candidate] {
			return candidate
		}
		candidate = after(candidate, replicas)
	}
	return node
}

func after(node uint64, replicas []uint64) uint64 {
	return replicas[(slices.Index(replicas, node)+1)%len(replicas)]
}
