package tcp

import (
	"time"

	"golang.org/x/sys/unix"
)

// unread returns how long ago the last of a socket's unread bytes came, or zero if it has none.
func unread(descriptor uintptr) (waited time.Duration, left bool) {
	if count, err := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ); err != nil || count == 0 {
		return 0, false
	}
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, false
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED
}

// sinceSent returns how long ago bytes were last sent, or else the connection was made.
func sinceSent(descriptor uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond
}

func peerLeft(descriptor uintptr) bool {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || info.State != unix.BPF_TCP_ESTABLISHED
}
