package offheap

import "syscall"

func preferHugePages(mapped []byte) {
	_ = syscall.Madvise(mapped, syscall.MADV_HUGEPAGE) // Without them a table is only slower.
}
