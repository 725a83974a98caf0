package search

import (
	"cmp"
	"container/heap"
	"slices"
	"sync"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/logline"
)

// A round keeps at most so many lines.
const mostShortlisted = 1 << 16

// rank orders the lines of all files, by time first. Origin stands for one of a file's names, so that no rename, link or deletion of a name moves a line.
type rank struct {
	At     int64
	File   uint64
	Offset int64
	Origin uint64
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.At, other.At), cmp.Compare(r.File, other.File), cmp.Compare(r.Offset, other.Offset), cmp.Compare(r.Origin, other.Origin))
}

type ranked struct {
	rank
	record []byte
	// untimed says that it looks like JSON, but has gone by its commit.
	untimed bool
}

// oldestFirst is a heap.
type oldestFirst []ranked

func (h oldestFirst) Len() int           { return len(h) }
func (h oldestFirst) Less(i, j int) bool { return h[i].compare(h[j].rank) < 0 }
func (h oldestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *oldestFirst) Push(line any)     { *h = append(*h, line.(ranked)) }

func (h *oldestFirst) Pop() any {
	last := len(*h) - 1
	line := (*h)[last]
	(*h)[last], *h = ranked{}, (*h)[:last]
	return line
}

// shortlist keeps the newest lines that rank below before. Many goroutines share it.
type shortlist struct {
	before          rank
	most, mostBytes int

	mu    sync.Mutex
	lines oldestFirst
	bytes int
	// Once it is full, it takes only what beats its oldest line, whose time is floor.
	full  bool
	floor atomic.Int64
}

// mayRank is a quick first look at a line's own time.
func (l *shortlist) mayRank(at int64) bool {
	return at == logline.NoTime || l.floor.Load() <= at && at <= l.before.At
}

func (l *shortlist) wants(r rank) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.isBeatenBy(r)
}

func (l *shortlist) isBeatenBy(r rank) bool { return !l.full || r.compare(l.lines[0].rank) > 0 }

func (l *shortlist) offer(r rank, untimed bool, record func() []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.compare(l.before) >= 0 || !l.isBeatenBy(r) {
		return
	}
	line := ranked{r, record(), untimed}
	heap.Push(&l.lines, line)
	for l.bytes += len(line.record); len(l.lines) > l.most || l.bytes > l.mostBytes && len(l.lines) > 1; l.full = true {
		l.bytes -= len(heap.Pop(&l.lines).(ranked).record)
	}
	if l.full = l.full || len(l.lines) == l.most; l.full {
		l.floor.Store(l.lines[0].At)
	}
}

// bytesWith bounds its memory once it has been offered so many more lines and bytes of records.
func (l *shortlist) bytesWith(lines int, bytes int64) int64 {
	const bytesPerLine = 128
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(min(len(l.lines)+lines, l.most))*bytesPerLine + min(int64(l.bytes)+bytes, int64(l.mostBytes))
}

// sorted ends the list's use.
func (l *shortlist) sorted() []ranked {
	slices.SortFunc(l.lines, func(a, b ranked) int { return b.compare(a.rank) })
	return slices.CompactFunc(l.lines, func(a, b ranked) bool { return a.rank == b.rank }) // A renamed file may have been met twice.
}
