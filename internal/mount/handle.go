package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// handle is one opening of a file.
type handle struct {
	file    *openFile
	flags   uint32
	cursors cursors
	// earlier is the file's failure when it was opened.
	earlier *error
	writer  writer
	written atomic.Bool

	// mu guards the rest.
	mu sync.Mutex
	// end is where the file ends by its size at the opening, and by this handle's writes.
	end int64
	// call is the last long append, of which callBytes have come. If it is durable, storedBytes are stored, which may be more.
	call                   call
	callBytes, storedBytes int64
}

var _ interface {
	fs.FileReader
	fs.FileFlusher
	fs.FileReleaser
} = (*handle)(nil)

// newHandle takes the size that the kernel has, which may be older than the one that was found.
func (m *Mount) newHandle(found opening, flags uint32, size int64) *handle {
	file := m.open.acquire(m, found.at, found.info.FileID, size)
	file.pages.noteVersion(found.info)
	file.growth.count(flags, 1)
	first := cursor{file: file, version: found.info, kept: found.content}
	return &handle{file: file, flags: flags, cursors: cursors{current: first}, earlier: file.writes.failure.Load(), end: size}
}

// syncedByKernel reports whether the handle only appends, and durably. Its writes pass through the page cache, because only then does the
// kernel end each call with an fsync. That shows the last piece without any right to trace the writer.
func (h *handle) syncedByKernel() bool { return syncedByKernel(h.flags) }

func syncedByKernel(flags uint32) bool {
	const wanted = syscall.O_WRONLY | syscall.O_APPEND | syscall.O_DSYNC
	return flags&(wanted|syscall.O_ACCMODE) == wanted
}

func (h *handle) kernelFlags() uint32 {
	if h.syncedByKernel() {
		return 0
	}
	return fuse.FOPEN_DIRECT_IO
}

func (h *handle) Read(ctx context.Context, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	paged := !h.file.m.pieces.has(ctx, fuse.READ_LOCKOWNER) // Only direct I/O names an owner.
	var of call
	if paged {
		h.file.pages.noteRead(offset + int64(len(into)))
	} else {
		of = h.file.m.threads.presentRead(threadOf(ctx))
	}
	n, err := h.cursors.read(reading{into: into, offset: offset, thread: threadOf(ctx), paged: paged}, of)
	if err != nil {
		return nil, h.file.m.errno(err) // Beside a result the library drops the errno, and the file would seem to end here.
	}
	return fuse.ReadResultData(into[:n]), 0
}

// Fsync never comes amid a call that writes, as the kernel locks the file for both.
func (f *file) Fsync(_ context.Context, opened fs.FileHandle, _ uint32) syscall.Errno {
	h := opened.(*handle)
	if h.file.writes.noteNoCall(); h.syncedByKernel() {
		h.file.pages.dropAll(&f.Inode) // The wait for a page may have been given up.
	}
	err := h.settle()
	if failure := h.file.writes.failure.Load(); err == nil && !h.written.Load() && failure != h.earlier {
		err = *failure // It can only be meant for the writes of other descriptors.
	}
	return f.m.errno(err)
}

func (h *handle) settle() error { return h.file.writes.failureOf(&h.writer) }

// failure goes on once one of its own writes has failed. One that was reported only once could go to the close of a forked child.
func (h *handle) failure() error {
	h.file.writes.mu.Lock()
	defer h.file.writes.mu.Unlock()
	return h.writer.failure
}

func (h *handle) Flush(ctx context.Context) syscall.Errno {
	if h.flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		return 0
	}
	h.file.writes.settleFor(threadOf(ctx))
	return h.file.m.errno(h.failure())
}

func (h *handle) Release(ctx context.Context) syscall.Errno {
	defer h.letGo()
	h.cursors.close()
	return h.Flush(ctx)
}

func (h *handle) letGo() {
	h.file.growth.count(h.flags, -1)
	h.file.m.open.release(h.file)
}
