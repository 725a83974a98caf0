package disk

import (
	"errors"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sync flushes the bytes and the size, and leaves out the timestamps.
func (f systemFile) Sync() error { return f.call("fdatasync", unix.Fdatasync) }

func (f systemFile) Punch(offset, length int64) error {
	if length == 0 {
		return nil
	}
	err := f.call("punch", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return f.writeZeros(offset, length)
	}
	return err
}

func (f systemFile) StartWriting(offset, length int64) {
	// A write that fails is reported by the next Sync.
	_ = f.call("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
	})
}

func (f systemFile) Evict(end int64) {
	// The last, partial page stays, or the next append would have to read it back.
	if end -= end % int64(unix.Getpagesize()); end > 0 {
		// It is only advice.
		_ = f.call("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, 0, end, unix.FADV_DONTNEED) })
	}
}

// call makes a system call on the file's descriptor, again if a signal interrupts it.
func (f systemFile) call(operation string, systemCall func(descriptor int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var result error = unix.EINTR
	for errors.Is(result, unix.EINTR) {
		if err := raw.Control(func(descriptor uintptr) { result = systemCall(int(descriptor)) }); err != nil {
			return err
		}
	}
	if result != nil {
		return &fs.PathError{Op: operation, Path: f.Name(), Err: result}
	}
	return nil
}

// blockBytesOf returns the unit of the block counts. Bsize is only the best size of a transfer, which on FUSE may be far more.
func blockBytesOf(status *syscall.Statfs_t) uint64 { return uint64(status.Frsize) }
