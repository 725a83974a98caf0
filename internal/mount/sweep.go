package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// A page is fetched again once sweepMisses of its files have been asked for one by one, which costs about as much. A sweep ends after sweepPause without any.
const sweepMisses, sweepPause = 16, 5 * time.Second

// sweep serves a thread that goes through the files that it has listed, as ls, find, du and rsync do, and takes longer than their pages last.
// It answers for each name once, so the lookup that follows an ESTALE asks the cluster.
type sweep struct {
	folder *folder
	end    *time.Timer

	mu      sync.Mutex
	thread  uint32
	pending map[string]*sweptPage
	// patience is the number of misses before a fetch. It doubles whenever a page is too old as it comes.
	patience int
}

type sweptPage struct {
	after  string
	asked  time.Time
	misses int
	// again is nil until it has been fetched again.
	again *page
}

func newSweep(d *folder) *sweep {
	s := &sweep{folder: d, pending: map[string]*sweptPage{}, patience: sweepMisses}
	s.end = time.AfterFunc(sweepPause, func() { d.sweep.CompareAndSwap(s, nil) })
	return s
}

// add takes the page that a listing has just got.
func (s *sweep) add(thread uint32, after string, listed *page) {
	s.mu.Lock()
	defer s.mu.Unlock()
	swept := &sweptPage{after: after, asked: listed.asked}
	for name := range listed.files {
		s.pending[name] = swept
	}
	s.thread = thread
	s.end.Reset(sweepPause)
	s.folder.sweep.Store(s)
}

// lookup returns nil if the cluster must be asked for the file. The sweep may be nil.
func (s *sweep) lookup(thread uint32, name string, out *fuse.EntryOut) *fs.Inode {
	if s == nil || s.folder.hidesNames() {
		return nil
	}
	return s.pageFor(thread, name).lookup(name, out)
}

func (s *sweep) pageFor(thread uint32, name string) *page {
	s.mu.Lock()
	defer s.mu.Unlock()
	swept := s.pending[name]
	if swept == nil || thread != s.thread || s.folder.changed.since(swept.asked) { // A program that changes each file gains nothing.
		return nil
	}
	delete(s.pending, name)
	s.end.Reset(sweepPause)
	if time.Since(swept.asked) < listedTime { // The kernel has had the file from the listing, and has a reason to ask.
		return nil
	} else if swept.again.timeLeft() <= 0 {
		if swept.again, swept.misses = nil, swept.misses+1; swept.misses < s.patience {
			return nil
		}
		swept.misses = 0
		s.mu.Unlock()
		again, _, _ := s.folder.fetchPage(swept.after) // A failure is left to the file's own lookup.
		s.mu.Lock()
		if swept.again = again; again.timeLeft() <= 0 {
			s.patience *= 2
		}
	}
	return swept.again
}
