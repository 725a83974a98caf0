// Package offheap has memory for large tables without pointers. In Go's heap they
// would also raise the amount of garbage that may gather before a collection.
package offheap

import (
	"runtime"
	"syscall"
	"unsafe"
)

// leastBytes keeps the number of mappings low.
const leastBytes = 256 << 10

// Words is a table. Its memory is freed by the first collection that finds no pointer to the Words itself: one to All does not keep it.
type Words struct{ All []uint32 }

// NewWords returns a table of zeros.
func NewWords(count int) *Words {
	if bytes := 4 * count; bytes >= leastBytes {
		if mapped, err := syscall.Mmap(-1, 0, bytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON); err == nil {
			preferHugePages(mapped)
			words := &Words{unsafe.Slice((*uint32)(unsafe.Pointer(&mapped[0])), count)}
			runtime.AddCleanup(words, func(mapped []byte) { _ = syscall.Munmap(mapped) }, mapped) // It fails only for a wrong address.
			return words
		}
	}
	return &Words{make([]uint32, count)}
}
