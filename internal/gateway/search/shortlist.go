package search

import (
	"cmp"
	"container/heap"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/gateway/files"
)

// A round keeps at most so many lines, and so many bytes of them.
const mostShortlisted, shortlistBytes = 1 << 16, 16 << 20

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
	before rank
	most   int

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

func (l *shortlist) offer(r rank, record func() []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.compare(l.before) >= 0 || !l.isBeatenBy(r) {
		return
	}
	line := ranked{r, record()}
	heap.Push(&l.lines, line)
	for l.bytes += len(line.record); len(l.lines) > l.most || l.bytes > shortlistBytes && len(l.lines) > 1; l.full = true {
		l.bytes -= len(heap.Pop(&l.lines).(ranked).record)
	}
	if l.full = l.full || len(l.lines) == l.most; l.full {
		l.floor.Store(l.lines[0].At)
	}
}

// sorted ends the list's use.
func (l *shortlist) sorted() []ranked {
	slices.SortFunc(l.lines, func(a, b ranked) int { return b.compare(a.rank) })
	return slices.CompactFunc(l.lines, func(a, b ranked) bool { return a.rank == b.rank }) // A renamed file may have been met twice.
}

// newestPlace is what a cursor says in a search for the newest lines.
type newestPlace struct {
	before rank
	// skipped has the hashes of the keys whose files cannot be searched.
	skipped []uint64
}

// newestMark begins such a cursor. It is no digit of base 64.
const newestMark = "~"

func (p newestPlace) cursor() Cursor {
	data, _ := binary.Append(nil, binary.BigEndian, p.before) // Its size is fixed.
	return Cursor{newest: newestMark + sealed(files.AppendNumbers(data, p.skipped))}
}

func parseNewestPlace(c Cursor) (p newestPlace, _ error) {
	if c == (Cursor{}) {
		return newestPlace{before: rank{At: math.MaxInt64}}, nil
	}
	data, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(c.newest, newestMark)) // The comparison below finds any fault.
	length, _ := binary.Decode(data, binary.BigEndian, &p.before)
	if p.skipped, _ = files.CutNumbers(data[length:]); p.cursor() != c {
		return p, errCursor
	}
	return p, nil
}

func (p newestPlace) skips(key string) bool {
	return len(p.skipped) > 0 && slices.Contains(p.skipped, xxhash.Sum64String(key))
}

// skipping returns a failure with the cursor that leaves its file out, as long as a cursor has room for it.
func (p newestPlace) skipping(failure *FileError) error {
	if len(p.skipped) >= mostInCursor {
		return fmt.Errorf("%q is one of over %d files that cannot be searched: %w", failure.Key, mostInCursor, failure.Cause)
	}
	p.skipped = append(slices.Clone(p.skipped), xxhash.Sum64String(failure.Key))
	return &FileError{failure.Key, failure.Cause, p.cursor()}
}
