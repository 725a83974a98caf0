package localtree

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// syncsWith reports whether a sync of the folder's file system makes the file durable. That of FUSE, for one, does nothing.
func syncsWith(file, folder *os.File) bool {
	var system unix.Statfs_t
	var inner, outer unix.Stat_t
	return unix.Fstat(int(file.Fd()), &inner) == nil && unix.Fstat(int(folder.Fd()), &outer) == nil && inner.Dev == outer.Dev &&
		unix.Fstatfs(int(file.Fd()), &system) == nil &&
		slices.Contains([]uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}, uint32(system.Type))
}

func syncFileSystem(folder *os.File) error {
	return os.NewSyscallError("syncfs", unix.Syncfs(int(folder.Fd())))
}

// dropCache has the next read go to the disk.
func dropCache(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
