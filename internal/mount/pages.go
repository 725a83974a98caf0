package mount

import (
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"

	"fernhill.example/quarry/client"
)

const (
	// A drop that is seen blocked this many times in a row has met a locked page.
	blockedLooks = 5
	// dropWait bounds the wait for a drop that cannot be watched.
	dropWait = 5 * time.Second
)

// cachedPages is what the kernel's page cache may have of a file. sendfile and mmap use that even on a handle with direct I/O.
type cachedPages struct {
	// end lies behind all pages that have been read into it.
	end atomic.Int64
	// rewriteVersion is the newest that an opening or a stat has found. All handles share the pages, so none may put older bytes there.
	rewriteVersion atomic.Int64
	// ended is the last version at whose end a read for them was short, or nil. The kernel lowers its size to such an end.
	ended  atomic.Pointer[client.Info]
	filled filledRanges
}

func raise(value *atomic.Int64, to int64) {
	for known := value.Load(); known < to && !value.CompareAndSwap(known, to); {
		known = value.Load()
	}
}

func (p *cachedPages) noteRead(end int64) { raise(&p.end, end) }

func (p *cachedPages) noteVersion(info client.Info) { raise(&p.rewriteVersion, info.RewriteVersion) }

func (p *cachedPages) mayHold(info client.Info) bool {
	return info.RewriteVersion >= p.rewriteVersion.Load()
}

func (p *cachedPages) hasMetEndOf(info client.Info) bool {
	ended := p.ended.Load()
	return ended != nil && info.Extends(*ended)
}

func (p *cachedPages) dropAll(node *fs.Inode) {
	p.end.Store(0)
	_ = node.NotifyContent(0, 0) // It fails only if the kernel has dropped the file.
}

// presumedSize is the kernel's, as of before a stat.
func (f *file) presumedSize() int64 {
	size := f.seen.Load().Size
	if open := f.m.open.find(f.id); open != nil && open.writes.settle() > 0 {
		return max(size, open.writes.ownSize.Load())
	}
	return size
}

// dropRewritten is for a stat that has found a version. The kernel drops the pages itself if the size is new to it, but a time may be the same.
// Dropping them in either case would make it discard that size.
func (f *file) dropRewritten(found *client.Info, size int64) {
	open := f.m.open.find(f.id)
	if open == nil || found.RewriteVersion <= open.pages.rewriteVersion.Load() {
		return
	}
	open.pages.noteVersion(*found)
	if found.Size == size && open.pages.end.Load() > 0 {
		_ = f.NotifyContent(0, 0) // It fails only if the kernel has dropped the file.
	}
}

// dropAppended drops a piece of an append that has passed through the cache. It lies where the kernel takes the file to end, which may be
// the place of another host's bytes. Readers get that far only once the call's last piece has been answered, so they never see it.
//
// The kernel keeps a page that a piece fills only in part just if it had that page before. If not, the page is locked, and harmless.
func (p *cachedPages) dropAppended(node *fs.Inode, offset, length int64) {
	page := int64(os.Getpagesize())
	from, to := offset/page*page, (offset+length)/page*page
	if length < page && offset+length <= from+page {
		known := p.end.Load()
		if known <= from {
			return
		}
		p.end.CompareAndSwap(known, from)
		to = from + page
	}
	dropUnlessLocked(node, from, to)
}

// dropUnlessLocked returns once the pages are dropped, or one has proved to be locked. The writer may hold that lock until it is answered.
// The kernel can only be asked to wait for it, so a thread of its own does that, and is watched.
func dropUnlessLocked(node *fs.Inode, from, to int64) {
	started, dropped := make(chan *os.File), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		state, _ := os.Open("/proc/thread-self/stat") // Reading nil fails.
		defer state.Close()
		started <- state
		_ = node.NotifyContent(from, to-from) // It fails only if the kernel has dropped the file.
		close(dropped)
	}()
	state := <-started
	for blocked, began := 0, time.Now(); blocked < blockedLooks && time.Since(began) < dropWait; {
		select {
		case <-dropped:
			return
		case <-time.After(watchInterval):
		}
		if text, _ := readAgain(state); strings.Contains(text, ") D ") {
			blocked++
		} else {
			blocked = 0
		}
	}
}
