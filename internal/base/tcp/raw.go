//go:build linux && !race

package tcp

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls for sockets go around the kernel's layer for files.

func read(descriptor uintptr, buffer []byte) (int, error) {
	return rawCall(unix.SYS_RECVFROM, descriptor, buffer)
}

// readDated is read, and also tells what FirstArrival would have told of the last of those bytes.
func readDated(descriptor uintptr, buffer []byte) (int, time.Time, error) {
	var note struct {
		header unix.Cmsghdr
		stamp  unix.Timespec
	}
	piece := unix.Iovec{Base: unsafe.SliceData(buffer)}
	piece.SetLen(min(len(buffer), longestRead))
	message := unix.Msghdr{Iov: &piece, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&note))}
	message.SetControllen(int(unsafe.Sizeof(note)))
	for {
		switch count, _, failure := syscall.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), 0); {
		case failure == syscall.EINTR:
		case failure != 0:
			return 0, time.Time{}, failure
		case note.header.Len == 0:
			return int(count), time.Now().Round(0), nil
		default:
			return int(count), time.Unix(note.stamp.Unix()), nil
		}
	}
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
