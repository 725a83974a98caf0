//go:build !linux || race

package tcp

import (
	"errors"
	"syscall"
)

// Only Linux keeps the numbers of its system calls stable. And the race detector
// has to see these calls, to know that a message is sent before it is received.

func read(descriptor uintptr, buffer []byte) (int, error) {
	return call(syscall.Read, descriptor, buffer)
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
