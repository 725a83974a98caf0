package files

import (
	"sync"
	"time"
)

const (
	// Each small write of the last second keeps the windows of long reads this much
	// further apart, up to longestWindowGap. So beside 5,000 writes a second they share
	// 4 GB/s, beside 50,000 a tenth of that, and never less than 260 MB/s.
	windowGapPerWrite = 50 * time.Nanosecond
	longestWindowGap  = 4 * time.Millisecond
	// A read that slept a little too long may make that up.
	windowCredit = 2 * time.Millisecond
	// Reads that were given up keep their turns, which must not pile up without end.
	longestWindowWait = 2 * time.Second
	// The first byte of a read is held back for at most longestFirstWait, and not at
	// all if the read is of promptBytes or less, as when a log is tailed.
	longestFirstWait = 150 * time.Millisecond
	promptBytes      = 64 << 10
)

// readThrottle makes long reads yield to small writes. A few scans at full speed would
// take all of a gateway's cores, and each write waits for one several times.
type readThrottle struct {
	mu sync.Mutex
	// Small writes are counted by the second.
	second          int64
	current, before int
	first, later    schedule
}

func (r *readThrottle) advance(now time.Duration) {
	switch second := int64(now / time.Second); {
	case second == r.second+1:
		r.second, r.before, r.current = second, r.current, 0
	case second > r.second:
		r.second, r.before, r.current = second, 0, 0
	}
}

func (r *readThrottle) noteWrites(now time.Duration, count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	r.current += count
}

// reserve gives so many bytes of a long read their turn, and returns how long they must wait for it.
func (r *readThrottle) reserve(now time.Duration, bytes int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.later.reserve(now, r.gap(now, bytes), longestWindowWait)
}

// reserveFirst is book for the window with which a read begins. Hundreds of files of a MiB
// cost as much as one long file, so these count too. But they wait only for each other,
// and the later windows of long reads wait for them.
func (r *readThrottle) reserveFirst(now time.Duration, bytes int) time.Duration {
	if bytes <= promptBytes {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	gap := r.gap(now, bytes)
	r.later.reserve(now, gap, longestWindowWait)
	return r.first.reserve(now, gap, longestFirstWait)
}

// gap is how long so many bytes keep the next window waiting.
func (r *readThrottle) gap(now time.Duration, bytes int) time.Duration {
	r.advance(now)
	return min(time.Duration(max(r.before, r.current))*windowGapPerWrite, longestWindowGap) * time.Duration(bytes) / windowBytes
}

// schedule is a queue of windows, kept as the time of the next free turn.
type schedule struct{ next time.Duration }

func (s *schedule) reserve(now, gap, longestWait time.Duration) (wait time.Duration) {
	turn := min(max(s.next, now-windowCredit), now+longestWait)
	s.next = turn + gap
	return max(turn-now, 0)
}
