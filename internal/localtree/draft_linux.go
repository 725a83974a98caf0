package localtree

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// isLocalDisk is false for any kind of file system that it does not know.
func isLocalDisk(folder string) bool {
	const zfsMagic = 0x2fc12fc1
	var system unix.Statfs_t
	return unix.Statfs(folder, &system) == nil && slices.Contains([]uint32{
		unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfsMagic,
		unix.EXFAT_SUPER_MAGIC, unix.MSDOS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
	}, uint32(system.Type))
}

// bootID tells this run of the kernel from all others.
func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
