package mount

import (
	"context"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// handle is one opening of a file.
type handle struct {
	file   *openFile
	flags  uint32
	cursor cursor
	// earlier is the file's failure when it was opened, and reported the last that a write has returned.
	earlier  *error
	reported atomic.Pointer[error]
}

var _ interface {
	fs.FileReader
	fs.FileWriter
	fs.FileFlusher
	fs.FileReleaser
} = (*handle)(nil)

func (m *Mount) newHandle(found opening, flags uint32) *handle {
	file := m.open.acquire(m, found.key, found.info)
	h := &handle{file: file, flags: flags, cursor: cursor{file: file, version: found.info, kept: found.content}, earlier: file.writes.failure.Load()}
	h.reported.Store(h.earlier)
	return h
}

// syncedByKernel reports whether the handle only appends, and durably. Its writes pass through the page cache, because only then does the
// kernel end each call with an fsync. Otherwise each piece would have to be sent by itself, in case it was the last.
func (h *handle) syncedByKernel() bool {
	const wanted = syscall.O_WRONLY | syscall.O_APPEND | syscall.O_DSYNC
	return h.flags&(wanted|syscall.O_ACCMODE) == wanted
}

func (h *handle) kernelFlags() uint32 {
	if h.syncedByKernel() {
		return 0
	}
	return fuse.FOPEN_DIRECT_IO
}

// callOf spares a short append the look at its thread.
func (h *handle) callOf(ctx context.Context, piece []byte, offset int64) call {
	switch {
	case h.syncedByKernel():
		present := h.file.m.threads.presentCall(threadOf(ctx)) // A writer that is killed sends no fsync.
		present.endsInFsync = true
		return present
	case offset == atEnd && (len(piece) >= piecePages || h.file.writes.inCall()):
		return h.file.m.threads.presentCall(threadOf(ctx))
	}
	return call{}
}

func (h *handle) Read(_ context.Context, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	n, err := h.cursor.read(into, offset)
	if err != nil {
		return nil, h.file.m.errno(err) // Beside a result the library drops the errno, and the file would seem to end here.
	}
	return fuse.ReadResultData(into[:n]), 0
}

func (h *handle) Write(ctx context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	if failure := h.file.writes.failure.Load(); failure != nil && h.reported.Swap(failure) != failure {
		return 0, h.file.m.errno(*failure)
	}
	if err := h.file.writes.add(offset, data, h.callOf(ctx, data, offset)); err != nil {
		return 0, h.file.m.errno(err)
	}
	if h.flags&syscall.O_DSYNC != 0 && !h.syncedByKernel() {
		h.file.writes.noteNoCall()
		return uint32(len(data)), h.settle()
	}
	return uint32(len(data)), 0
}

// Fsync never comes amid a call that writes, as the kernel locks the file for both.
func (f *file) Fsync(_ context.Context, opened fs.FileHandle, _ uint32) syscall.Errno {
	h := opened.(*handle)
	if h.file.writes.noteNoCall(); h.syncedByKernel() {
		// The cache has the bytes where the kernel took the file to end, and sendfile would find them there.
		_ = f.NotifyContent(0, 0) // It fails only if the kernel has dropped the file.
	}
	return h.settle()
}

func (h *handle) settle() syscall.Errno {
	h.file.writes.settle()
	return h.failure()
}

// failure goes on once a write has failed. One that was reported only once could go to the close of a forked child.
func (h *handle) failure() syscall.Errno {
	if failure := h.file.writes.failure.Load(); failure != h.earlier {
		return h.file.m.errno(*failure)
	}
	return 0
}

func (h *handle) Flush(ctx context.Context) syscall.Errno {
	if h.flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		return 0
	}
	h.file.writes.settleFor(threadOf(ctx))
	return h.failure()
}

func (h *handle) Release(ctx context.Context) syscall.Errno {
	defer h.file.m.open.release(h.file)
	h.cursor.mu.Lock()
	defer h.cursor.mu.Unlock()
	h.cursor.closeStream()
	return h.Flush(ctx)
}
