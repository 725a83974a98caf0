package tcp

import (
	"context"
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

// WatchBacklog calls accept for as long as a connection waits, and again whenever one comes. It returns nil when ctx ends.
func WatchBacklog(ctx context.Context, l *net.TCPListener, accept func()) error {
	duplicate, err := l.File() // A listener itself can wait only by accepting.
	if err != nil {
		return err
	}
	defer duplicate.Close()
	defer context.AfterFunc(ctx, func() { _ = duplicate.Close() })()
	raw, err := duplicate.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool {
			for ctx.Err() == nil && HasBacklog(l) {
				accept()
			}
			return false
		})
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The error only says that the duplicate was closed.
	}
	return err
}
