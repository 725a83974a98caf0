//go:build !race

package task

import (
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks for huge pages under the heap's next so many bytes, which take
// no memory until they are used. Most distributions give them only on request, and Go
// makes none. In a virtual machine, a missed address translation is very dear.
func PreferHugePages(bytes int) {
	if countsUnusedMemory() {
		return
	}
	const pieceBytes = 64 << 20 // A small machine refuses to map more at once than it has.
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // It is only advice, and outlasts the slice.
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}

// countsUnusedMemory reports whether a limit applies to memory that is mapped and never touched. Go ends a process that meets one.
func countsUnusedMemory() bool {
	for _, resource := range []int{unix.RLIMIT_DATA, unix.RLIMIT_AS} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) == nil && limit.Cur != unix.RLIM_INFINITY {
			return true
		}
	}
	const neverOvercommit = "2"
	mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory") // Without the file, the default is the best guess.
	return strings.TrimSpace(string(mode)) == neverOvercommit
}
