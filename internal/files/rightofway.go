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
)

// rightOfWay makes long reads yield to small writes. A few scans at full speed would
// take all of a gateway's cores, and each write waits for one several times.
type rightOfWay struct {
	mu sync.Mutex
	// Small writes are counted by the second.
	second          int64
	current, before int
	nextWindow      time.Duration
}

func (r *rightOfWay) advance(now time.Duration) {
	switch second := int64(now / time.Second); {
	case second == r.second+1:
		r.second, r.before, r.current = second, r.current, 0
	case second > r.second:
		r.second, r.before, r.current = second, 0, 0
	}
}

func (r *rightOfWay) noteWrites(now time.Duration, count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	r.current += count
}

// book gives so many bytes of a long read their turn, and returns how long they must wait for it.
func (r *rightOfWay) book(now time.Duration, bytes int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	gap := min(time.Duration(max(r.before, r.current))*windowGapPerWrite, longestWindowGap)
	turn := min(max(r.nextWindow, now-windowCredit), now+longestWindowWait)
	r.nextWindow = turn + gap*time.Duration(bytes)/windowBytes
	return max(turn-now, 0)
}
