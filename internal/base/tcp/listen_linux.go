package tcp

import (
	"syscall"
)

// DeferAccept is a net.ListenConfig's Control. The kernel then keeps each connection to itself until its first bytes have come, or for some seconds.
func DeferAccept(_, _ string, socket syscall.RawConn) error {
	const seconds = 5
	return socket.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, seconds) // It works without, too.
	})
}
