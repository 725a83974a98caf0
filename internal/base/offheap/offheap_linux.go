package offheap

import "golang.org/x/sys/unix"

func preferHugePages(mapped []byte) {
	_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) // Without them a table is only slower.
}

// mapTemporaryFile returns zeros that lie in a file without a name, which goes with the mapping.
func mapTemporaryFile(dir string, bytes int) ([]byte, error) {
	file, err := unix.Open(dir, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, err
	}
	defer unix.Close(file)
	// Otherwise a full disk would end the process at some write.
	if err := unix.Fallocate(file, 0, 0, int64(bytes)); err != nil {
		return nil, err
	}
	return unix.Mmap(file, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}
