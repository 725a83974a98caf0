package health

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// syncPeriods is how many periods with an fsync a disk is judged by.
const syncPeriods = 5

// SyncTimes measures how long a node's own disk takes to make a write durable. The zero value has seen none.
type SyncTimes struct {
	// Period is a second unless it is set.
	Period time.Duration

	mu sync.Mutex
	// periods are the last ones in which an fsync ended, the newest last.
	periods []syncPeriod
}

type syncPeriod struct {
	began, total time.Duration
	count        int
}

// Note takes in an fsync that has just ended.
func (s *SyncTimes) Note(took, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.periods) == 0 || now-s.periods[len(s.periods)-1].began >= cmp.Or(s.Period, time.Second) {
		s.periods = append(s.periods[max(len(s.periods)+1-syncPeriods, 0):], syncPeriod{began: now})
	}
	last := &s.periods[len(s.periods)-1]
	last.total, last.count = last.total+took, last.count+1
}

// Forget is for a disk that can no longer be timed, whose last times would otherwise stand for ever.
func (s *SyncTimes) Forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.periods = nil
}

// Usual returns the median of those periods' mean times, so that one hiccup does not move it. It is zero before the first fsync.
func (s *SyncTimes) Usual() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.median()
}

// Lasting is Usual once there have been enough fsyncs to blame the disk, and zero before.
func (s *SyncTimes) Lasting() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.periods) < syncPeriods {
		return 0
	}
	return s.median()
}

func (s *SyncTimes) median() time.Duration {
	var means [syncPeriods]time.Duration
	for i, period := range s.periods {
		means[i] = period.total / time.Duration(period.count)
	}
	slices.Sort(means[:len(s.periods)])
	return means[len(s.periods)/2]
}
