package tcp

import (
	"time"

	"golang.org/x/sys/unix"
)

// SetUserTimeout asks the kernel to break the connection if its peer takes no bytes for so long.
func (c *Conn) SetUserTimeout(timeout time.Duration) {
	_ = c.raw.Control(func(descriptor uintptr) { // It is only a request, so a failure is no error.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}
