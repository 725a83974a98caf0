//go:build linux && !race

package tcp

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls for sockets go around the kernel's layer for files.

func read(descriptor uintptr, buffer []byte) (int, error) {
	return rawCall(unix.SYS_RECVFROM, descriptor, buffer)
}

func write(descriptor uintptr, data []byte) (int, error) {
	return rawCall(unix.SYS_SENDTO, descriptor, data)
}

func rawCall(number, descriptor uintptr, data []byte) (int, error) {
	for {
		count, _, failure := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(min(len(data), longestRead)), 0, 0, 0)
		switch failure {
		case 0:
			return int(count), nil
		case syscall.EINTR:
		default:
			return 0, failure
		}
	}
}
