package rpc

import (
	"time"

	"golang.org/x/sys/unix"
)

// setUserTimeout has the kernel break a connection whose peer takes no bytes for so long.
func setUserTimeout(descriptor uintptr, timeout time.Duration) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())) // Heartbeats would notice too.
}
