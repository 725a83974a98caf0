package health

import (
	"slices"
	"sync"
	"time"
)

// syncSeconds is how many seconds with an fsync a disk is judged by.
const syncSeconds = 5

// SyncTimes measures how long a node's own disk takes to make a write durable. The zero value has seen none.
type SyncTimes struct {
	mu sync.Mutex
	// seconds are the last ones in which an fsync ended, the newest last.
	seconds []syncSecond
}

type syncSecond struct {
	began, total time.Duration
	count        int
}

// Note takes in an fsync that has just ended.
func (s *SyncTimes) Note(took, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.seconds) == 0 || now-s.seconds[len(s.seconds)-1].began >= time.Second {
		s.seconds = append(s.seconds[max(len(s.seconds)+1-syncSeconds, 0):], syncSecond{began: now})
	}
	last := &s.seconds[len(s.seconds)-1]
	last.total, last.count = last.total+took, last.count+1
}

// Usual returns the median of those seconds' mean times, so that one hiccup does not move it. It is zero before the first fsync.
func (s *SyncTimes) Usual() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.median()
}

// Lasting is Usual once there have been enough fsyncs to blame the disk, and zero before.
func (s *SyncTimes) Lasting() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.seconds) < syncSeconds {
		return 0
	}
	return s.median()
}

func (s *SyncTimes) median() time.Duration {
	var means [syncSeconds]time.Duration
	for i, second := range s.seconds {
		means[i] = second.total / time.Duration(second.count)
	}
	slices.Sort(means[:len(s.seconds)])
	return means[len(s.seconds)/2]
}
