// Package offheap has memory for large tables without pointers. In Go's heap they
// would also raise the amount of garbage that may gather before a collection.
package offheap

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// leastBytes keeps the number of mappings low.
const leastBytes = 256 << 10

// Words is a table. Its memory is freed by the first collection that finds no pointer to the Words itself: one to All does not keep it.
type Words struct{ All []uint32 }

// Pool bounds the memory of some tables. Those for which it has no room lie in temporary files, which
// the kernel keeps in memory only while it has some to spare. A nil Pool has no bound.
type Pool struct {
	freeBytes atomic.Int64
	dir       string
}

// NewPool returns a Pool of so many bytes, whose files go into a directory.
func NewPool(bytes int64, dir string) *Pool {
	p := &Pool{dir: dir}
	p.freeBytes.Store(bytes)
	return p
}

// take returns the bytes that are then free.
func (p *Pool) take(bytes int) int64 {
	if p == nil {
		return 0
	}
	return p.freeBytes.Add(-int64(bytes))
}

// NewWords returns a table of zeros.
func (p *Pool) NewWords(count int) *Words {
	bytes := 4 * count
	if p.take(bytes) < 0 && bytes >= leastBytes {
		if mapped, err := mapTemporaryFile(p.dir, bytes); err == nil { // If the disk is full, memory is all that is left.
			p.take(-bytes)
			return wordsIn(mapped)
		}
	}
	words := inMemory(count)
	runtime.AddCleanup(words, func(p *Pool) { p.take(-bytes) }, p)
	return words
}

func inMemory(count int) *Words {
	if bytes := 4 * count; bytes >= leastBytes {
		if mapped, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err == nil {
			preferHugePages(mapped)
			return wordsIn(mapped)
		}
	}
	return &Words{make([]uint32, count)}
}

func wordsIn(mapped []byte) *Words {
	words := &Words{unsafe.Slice((*uint32)(unsafe.Pointer(&mapped[0])), len(mapped)/4)}
	runtime.AddCleanup(words, func(mapped []byte) { _ = unix.Munmap(mapped) }, mapped) // It fails only for a wrong address.
	return words
}
