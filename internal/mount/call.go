package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// The kernel cuts a call after this many pages, and each buffer of a writev counts as at least one. So a shorter piece ends its call.
	piecePages = 256
	// stallWait bounds the wait for the rest of a call. Linux's native AIO needs a bound, as no count shows the end of its calls.
	stallWait = 30 * time.Second
	// lineWait takes its place for a thread that cannot be watched, and awaitedWait if somebody waits for that one's bytes.
	lineWait, awaitedWait = 200 * time.Millisecond, 10 * time.Millisecond
)

// call identifies a write or writev. The kernel hands one over in pieces, and does not say which is the last.
// But it counts each thread's calls as they return. The zero call is one whose thread cannot be watched.
type call struct {
	thread uint32
	// earlier is the number of the thread's calls before this one.
	earlier uint64
	// endsInFsync says that the kernel follows the last piece with an fsync.
	endsInFsync bool
}

// threadOf is zero for a caller outside the mount's PID namespace.
func threadOf(ctx context.Context) uint32 {
	if caller, ok := fuse.FromContext(ctx); ok {
		return caller.Pid
	}
	return 0
}

// threads keeps the writers' counts open, as opening one takes longer than a write.
type threads struct {
	mu     sync.Mutex
	counts map[uint32]*os.File
}

// presentCall returns the call that a thread is in, or else its next.
func (t *threads) presentCall(thread uint32) call {
	t.mu.Lock()
	counts := t.counts[thread]
	t.mu.Unlock()
	count, err := readCount(counts)
	if err != nil && thread != 0 { // Its number may have passed to a new thread.
		count, err = readCount(t.reopen(thread))
	}
	if err != nil {
		return call{}
	}
	return call{thread: thread, earlier: count}
}

func (t *threads) reopen(thread uint32) *os.File {
	const mostOpen = 64
	t.mu.Lock()
	defer t.mu.Unlock()
	for other, counts := range t.counts {
		if other == thread || len(t.counts) >= mostOpen {
			_ = counts.Close() // It was only read.
			delete(t.counts, other)
		}
	}
	folder := fmt.Sprintf("/proc/%d/task/%[1]d/", thread)
	if name, err := os.ReadFile(folder + "comm"); err != nil || bytes.HasPrefix(name, []byte("iou-")) { // The workers of io_uring count nothing.
		return nil
	}
	if counts, err := os.Open(folder + "io"); err == nil {
		t.counts[thread] = counts
	}
	return t.counts[thread]
}

// readCount waits while the thread is in an exec, which may in turn wait for the mount, to close a file. So hold no lock meanwhile.
func readCount(counts *os.File) (uint64, error) {
	raw, err := counts.SyscallConn() // ReadAt would make a second call.
	if err != nil {
		return 0, err
	}
	var text [256]byte
	var n int
	if closed := raw.Control(func(fd uintptr) { n, err = syscall.Pread(int(fd), text[:], 0) }); closed != nil || err != nil {
		return 0, errors.Join(closed, err)
	}
	_, rest, _ := bytes.Cut(text[:n], []byte("syscw: "))
	count, _, _ := bytes.Cut(rest, []byte("\n"))
	return strconv.ParseUint(string(count), 10, 64)
}

// mayGoOnAfter guesses by the end of a line if nothing will tell.
func (c call) mayGoOnAfter(piece []byte) bool {
	return c.endsInFsync || len(piece) >= piecePages && (c.thread != 0 || piece[len(piece)-1] != '\n')
}
