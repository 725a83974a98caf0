package mirror

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// ownFlushes is how many files of a run are flushed one by one, as a sync of the file system also waits for other programs' data.
const ownFlushes = 256

// flushes spares most files of a large run a flush of the disk, by one sync of their file system.
type flushes struct {
	mu    sync.Mutex
	files int
	// syncedAt has when that began, by device. It is zero if it failed.
	syncedAt map[uint64]time.Time
}

// writeBack reports whether a file, last changed before some time, can no longer change and keep its stamp. A store through a shared mapping
// moves the times only if its page was clean. And a power cut can keep the times, but lose bytes that are not durable.
func (f *flushes) writeBack(file *os.File, changedBy time.Time) bool {
	kind := fileSystemOf(file)
	// On others these calls may do nothing, as on overlayfs, where the pages belong to another file.
	if (kind == unix.EXT4_SUPER_MAGIC || kind == unix.XFS_SUPER_MAGIC) && f.durableUntil(file).After(changedBy) {
		// The pages are clean already, unless the clock was set back.
		return unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil
	}
	return hasDisk(kind) && unix.Fdatasync(int(file.Fd())) == nil
}

// durableUntil returns a time before which all changes to a file's file system are durable.
func (f *flushes) durableUntil(file *os.File) time.Time {
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil {
		return time.Time{}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files++; f.files <= ownFlushes {
		return time.Time{}
	} else if f.syncedAt == nil {
		f.syncedAt = map[uint64]time.Time{}
	}
	began, tried := f.syncedAt[stat.Dev]
	if !tried {
		if began = time.Now(); unix.Syncfs(int(file.Fd())) != nil {
			began = time.Time{}
		}
		f.syncedAt[stat.Dev] = began
	}
	return began
}

// cleansPages is false of the file systems in memory.
func cleansPages(file *os.File) bool { return hasDisk(fileSystemOf(file)) }

func hasDisk(kind uint32) bool { return kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC }

// fileSystemOf takes one that it cannot look at for one in memory.
func fileSystemOf(file *os.File) uint32 {
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil {
		return unix.TMPFS_MAGIC
	}
	return uint32(system.Type)
}
