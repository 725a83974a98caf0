package task

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks for huge pages under the heap's next so many bytes, which take
// no memory until they are used. Most distributions give them only on request, and Go
// makes none. In a virtual machine, a missed address translation is very dear.
func PreferHugePages(bytes int) {
	const pieceBytes = 64 << 20 // A small machine refuses to map more at once than it has.
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // It is only advice, and outlasts the slice.
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}
