package slab

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/task"
)

const (
	spareSuffix = ".spare"
	// spareLife is how long a deleted copy's file waits for a new copy. It is twice
	// the time for which a staging slab is written.
	spareLife      = 20 * time.Second
	mostSpares     = 256
	mostSpareBytes = 2 << 30
)

// spare is the file of a deleted staging copy.
type spare struct {
	name string
	size int64
}

// spares hands the files of deleted staging copies on to new ones. Under a steady load
// staging then neither allocates nor frees blocks, and the disk has nothing to discard.
type spares struct {
	rt    task.Runtime
	dir   disk.Dir
	freer *freer
	names atomic.Uint64

	mu    sync.Mutex
	files []spare // The oldest comes first.
	bytes int64
	// suspensions counts those who want no file to become a spare, or a spare to be reused.
	suspensions int
}

// keep takes a file away from its name, and reports whether it did. The bytes are
// overwritten by the next copy or cut off when that is sealed, or else freed after spareLife.
func (s *spares) keep(name string, size int64) bool {
	kept := spare{fmt.Sprintf("%d%s", s.names.Add(1), spareSuffix), size}
	if s.dir.Rename(name, kept.name) != nil {
		return false
	}
	s.mu.Lock()
	fits := s.suspensions == 0 && len(s.files) < mostSpares && s.bytes+size <= mostSpareBytes
	if fits {
		s.files, s.bytes = append(s.files, kept), s.bytes+size
	}
	s.mu.Unlock()
	if !fits {
		s.discard(kept)
		return true
	}
	s.rt.Go(func() {
		task.Sleep(context.Background(), s.rt, spareLife)
		if _, unused := s.take(func(files []spare) int { return slices.Index(files, kept) }); unused {
			s.discard(kept)
		}
	})
	return true
}

// takeFitting takes the spare whose size is closest to a new copy's expected one. It leaves
// those that are off by more than a factor of two, since they would be wasted on this copy.
func (s *spares) takeFitting(expectedBytes int64) (spare, bool) {
	return s.take(func(files []spare) int {
		best, least := -1, int64(MaxLength)
		for i, file := range files {
			if off := max(file.size-expectedBytes, expectedBytes-file.size); s.suspensions == 0 && off < least && off <= min(file.size, expectedBytes) {
				best, least = i, off
			}
		}
		return best
	})
}

// take removes the spare whose index choose returns, unless that is negative.
func (s *spares) take(choose func([]spare) int) (taken spare, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := choose(s.files)
	if i < 0 {
		return spare{}, false
	}
	taken = s.files[i]
	s.files, s.bytes = slices.Delete(s.files, i, i+1), s.bytes-taken.size
	return taken, true
}

func (s *spares) discard(unwanted spare) {
	_ = s.freer.remove(unwanted.name) // Failing this, the next start removes it.
}

func (s *spares) suspend() (resume func()) {
	add := func(count int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.suspensions += count
	}
	add(1)
	return func() { add(-1) }
}

func (s *spares) discardAll() (failure error) {
	for {
		last, found := s.take(func(files []spare) int { return len(files) - 1 })
		if !found {
			return failure
		}
		failure = cmp.Or(failure, unlessMissing(s.freer.remove(last.name)))
	}
}
