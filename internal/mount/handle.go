package mount

import (
	"context"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"fernhill.example/quarry/client"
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
	fs.FileFsyncer
	fs.FileReleaser
} = (*handle)(nil)

func (m *Mount) newHandle(key string, info client.Info, flags uint32) *handle {
	file := m.open.acquire(m, key, info)
	h := &handle{file: file, flags: flags, cursor: cursor{file: file}, earlier: file.writes.failure.Load()}
	h.reported.Store(h.earlier)
	return h
}

func (h *handle) Read(_ context.Context, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	n, err := h.cursor.read(into, offset)
	return fuse.ReadResultData(into[:n]), h.file.m.errno(err)
}

func (h *handle) Write(ctx context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	if failure := h.file.writes.failure.Load(); failure != nil && h.reported.Swap(failure) != failure {
		return 0, h.file.m.errno(*failure)
	}
	if err := h.file.writes.add(offset, data); err != nil {
		return 0, h.file.m.errno(err)
	}
	if h.flags&syscall.O_DSYNC != 0 {
		return uint32(len(data)), h.Fsync(ctx, 0)
	}
	return uint32(len(data)), 0
}

// Fsync goes on failing once a write has. A failure that was reported only once could go to the close of a forked child.
func (h *handle) Fsync(context.Context, uint32) syscall.Errno {
	h.file.writes.flush()
	if failure := h.file.writes.failure.Load(); failure != h.earlier {
		return h.file.m.errno(*failure)
	}
	return 0
}

func (h *handle) Flush(ctx context.Context) syscall.Errno {
	if h.flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		return 0
	}
	return h.Fsync(ctx, 0)
}

func (h *handle) Release(ctx context.Context) syscall.Errno {
	defer h.file.m.open.release(h.file)
	h.cursor.mu.Lock()
	defer h.cursor.mu.Unlock()
	h.cursor.closeStream()
	return h.Flush(ctx)
}
