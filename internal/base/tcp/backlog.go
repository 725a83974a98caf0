package tcp

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// HasBacklog reports whether a connection waits to be accepted.
func HasBacklog(l *net.TCPListener) (has bool) {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // A closed listener has none.
			for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
				asked := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
				_, err = unix.Poll(asked, 0)
				has = asked[0].Revents&unix.POLLIN != 0
			}
		})
	}
	return has
}
