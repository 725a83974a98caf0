package mount

import (
	"context"
	"strconv"
	"strings"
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
	// uncounted says that it is of a kind that the kernel does not count, such as io_submit. So the thread's next one looks the same.
	uncounted bool
}

// threadOf is zero for a caller outside the mount's PID namespace.
func threadOf(ctx context.Context) uint32 {
	if caller, ok := fuse.FromContext(ctx); ok {
		return caller.Pid
	}
	return 0
}

// presentCall returns the call that a thread is in, or else its next.
func (t *threads) presentCall(thread uint32) call { return t.countedCall(thread, "syscw: ") }

// presentRead is presentCall for a read or readv.
func (t *threads) presentRead(thread uint32) call { return t.countedCall(thread, "syscr: ") }

func (t *threads) countedCall(thread uint32, counter string) call {
	_, rest, _ := strings.Cut(t.read(thread, "io"), counter)
	digits, _, _ := strings.Cut(rest, "\n")
	count, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return call{}
	}
	return call{thread: thread, earlier: count}
}

// mayGoOnAfter guesses by the end of a line if nothing will tell.
func (c call) mayGoOnAfter(piece []byte) bool {
	return c.endsInFsync || len(piece) >= piecePages && (c.thread != 0 || piece[len(piece)-1] != '\n')
}
