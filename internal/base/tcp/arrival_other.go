//go:build !linux

package tcp

import (
	"errors"
	"syscall"
	"time"
)

// unread cannot tell on this system, so bytes count as arriving when they are read.
func unread(uintptr) int64 { return 0 }

func sinceReceived(uintptr) time.Duration { return 0 }

func sinceSent(uintptr) time.Duration { return 0 }

func peerLeft(descriptor uintptr) bool {
	count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	return count <= 0 && !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR)
}
