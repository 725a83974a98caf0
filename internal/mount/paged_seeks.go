package mount

import (
	"os"
	"slices"
	"sync"
)

// The mount sees only those of a paged reader's bytes that the cache lacks. So a jump may be no seek: the reader can
// have passed over cached pages, and those that were read ahead for it can have been dropped. Any other jump is one.

// mostFilledRanges bounds the memory. Beyond it, they count as one.
const mostFilledRanges = 1024

type byteRange struct{ from, to int64 }

// filledRanges has all that was ever read into the cache of an open file.
type filledRanges struct {
	mu sync.Mutex
	// ranges do not touch each other.
	ranges []byteRange
	fills  int64
}

func (f *filledRanges) add(filled byteRange) {
	f.mu.Lock()
	defer f.mu.Unlock()
	crowded := len(f.ranges) >= mostFilledRanges
	f.ranges = slices.DeleteFunc(f.ranges, func(r byteRange) bool {
		joins := crowded || r.from <= filled.to && filled.from <= r.to
		if joins {
			filled = byteRange{min(r.from, filled.from), max(r.to, filled.to)}
		}
		return joins
	})
	f.ranges, f.fills = append(f.ranges, filled), f.fills+1
}

func (f *filledRanges) count() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.fills
}

// lead reports whether a reader can have come from one offset to another by cached pages alone.
func (f *filledRanges) lead(from, to int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return from == to || from < to && slices.ContainsFunc(f.ranges, func(r byteRange) bool { return r.from <= from && to <= r.to })
}

// pagedTrail is what a cursor knows of its reader's place.
type pagedTrail struct {
	// reached is the start of a page that the reader has come to.
	reached int64
	// The last reads have all failed at failedAt, when the cache had had so many fills.
	failures        int
	failedAt, fills int64
	// aheadEnd is the end of the last read if that has failed and had many pages, as the kernel may go on reading ahead there.
	aheadEnd int64
}

// note takes a read's outcome. One that fails twice was not just ahead of its reader.
func (t *pagedTrail) note(filled *filledRanges, r reading, n int, err error) {
	offset := r.offset
	if t.aheadEnd = 0; err == nil {
		t.failures = 0
		filled.add(byteRange{offset, offset + int64(n)})
		return
	}
	if len(r.into) > os.Getpagesize() {
		t.aheadEnd = offset + int64(len(r.into))
	}
	if offset != t.failedAt {
		t.failures = 0
	}
	if t.failures, t.failedAt, t.fills = t.failures+1, offset, filled.count(); t.failures > 1 {
		t.reached = offset
	}
}

func (t *pagedTrail) showsSeek(filled *filledRanges, offset int64) bool {
	if t.aheadEnd > 0 && filled.lead(t.aheadEnd, offset) {
		return false
	}
	stuck := t.failures > 1 && t.fills == filled.count()
	return stuck && offset != t.reached || !filled.lead(t.reached, offset)
}
