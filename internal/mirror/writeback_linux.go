package mirror

import (
	"os"

	"golang.org/x/sys/unix"
)

// writeBack reports whether each later change of a file will move its times. A store through a shared mapping
// does so only if its page was clean, so this cleans the pages.
func writeBack(file *os.File) bool {
	switch kind := fileSystemOf(file); kind {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC:
		// This spares each file a flush of the disk. It would do nothing where the pages belong to another file, as on overlayfs.
		return unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil
	default:
		return hasDisk(kind) && unix.Fdatasync(int(file.Fd())) == nil
	}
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
