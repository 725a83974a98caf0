package files

import (
	"time"

	"fernhill.example/quarry/internal/base/flow"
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
	// A read of up to longestTailBytes that have not been repacked yet is held back only once.
	longestTailBytes = 8 << 20
)

// readThrottle makes long reads yield to small writes. A few scans at full speed would
// take all of a gateway's cores, and each write waits for one several times.
type readThrottle struct {
	smallWrites  tally
	first, later flow.Rate
}

func (r *readThrottle) noteWrites(now time.Duration, count int) { r.smallWrites.add(now, count) }

// reserve gives so many bytes of a long read their turn, and returns how long they must wait for it.
func (r *readThrottle) reserve(now time.Duration, bytes int) time.Duration {
	return r.later.ReserveWithin(now, r.gap(now, bytes), windowCredit, longestWindowWait)
}

// reserveFirst is reserve for the window with which a read begins. Hundreds of files of a MiB
// cost as much as one long file, so these count too. But they wait only for each other,
// and the later windows of long reads wait for them.
func (r *readThrottle) reserveFirst(now time.Duration, bytes int) time.Duration {
	if bytes <= promptBytes {
		return 0
	}
	gap := r.gap(now, bytes)
	r.later.ReserveWithin(now, gap, windowCredit, longestWindowWait)
	return r.first.ReserveWithin(now, gap, windowCredit, longestFirstWait)
}

// gap is how long so many bytes keep the next window waiting.
func (r *readThrottle) gap(now time.Duration, bytes int) time.Duration {
	return min(time.Duration(r.writes(now))*windowGapPerWrite, longestWindowGap) * time.Duration(bytes) / windowBytes
}

// writes is how many small writes a second there are.
func (r *readThrottle) writes(now time.Duration) int { return r.smallWrites.add(now, 0) }
