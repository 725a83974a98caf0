package tcp

import (
	"encoding/binary"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// DeferAccept is a net.ListenConfig's Control. The kernel then keeps each connection to itself until its first bytes have come, or for some seconds.
func DeferAccept(_, _ string, socket syscall.RawConn) error {
	const seconds = 5
	return socket.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, seconds) // It works without, too.
	})
}

// DateArrivals has the kernel note the exact time of the bytes that a listener's connections receive.
func DateArrivals(listener syscall.Conn) {
	if raw, err := listener.SyscallConn(); err == nil { // These fail only on a closed listener.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		})
	}
}

func firstArrival(descriptor uintptr) time.Time {
	var stamp unix.Timespec
	notes := make([]byte, unix.CmsgSpace(binary.Size(stamp)))
	_, length, _, _, _ := unix.Recvmsg(int(descriptor), make([]byte, 1), notes, unix.MSG_PEEK) // A broken socket has no bytes.
	if _, err := binary.Decode(notes[min(unix.CmsgLen(0), length):length], binary.NativeEndian, &stamp); err != nil {
		return time.Now().Round(0)
	}
	return time.Unix(stamp.Unix())
}
