//go:build linux && !race

package tcp

import (
	"syscall"
	"unsafe"
)

func read(descriptor uintptr, buffer []byte) (int, error) {
	return rawCall(syscall.SYS_READ, descriptor, buffer)
}

func write(descriptor uintptr, data []byte) (int, error) {
	return rawCall(syscall.SYS_WRITE, descriptor, data)
}

func rawCall(number, descriptor uintptr, data []byte) (int, error) {
	for {
		count, _, failure := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(min(len(data), longestRead)))
		switch failure {
		case 0:
			return int(count), nil
		case syscall.EINTR:
		default:
			return 0, failure
		}
	}
}
