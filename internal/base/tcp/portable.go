//go:build !linux || race

package tcp

import (
	"errors"
	"syscall"
	"time"
)

// Only Linux keeps the numbers of its system calls stable. And the race detector
// has to see these calls, to know that a message is sent before it is received.

func read(descriptor uintptr, buffer []byte) (int, error) {
	return call(syscall.Read, descriptor, buffer)
}

func readDated(descriptor uintptr, buffer []byte) (int, time.Time, error) {
	// Bytes that came between a look in vain and the read would have no date.
	if _, _, err := syscall.Recvfrom(int(descriptor), buffer[:1], syscall.MSG_PEEK); errors.Is(err, syscall.EAGAIN) {
		return 0, time.Time{}, err
	}
	came := firstArrival(descriptor)
	count, err := read(descriptor, buffer)
	return count, came, err
}

func write(descriptor uintptr, data []byte) (int, error) {
	return call(syscall.Write, descriptor, data)
}

func call(transfer func(int, []byte) (int, error), descriptor uintptr, data []byte) (int, error) {
	for {
		if count, err := transfer(int(descriptor), data); !errors.Is(err, syscall.EINTR) {
			return max(count, 0), err
		}
	}
}
