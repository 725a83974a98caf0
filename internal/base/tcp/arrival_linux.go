package tcp

import (
	"time"

	"golang.org/x/sys/unix"
)

// unread describes a socket's unread bytes, and reports whether the kernel could tell.
func unread(descriptor uintptr) (queue, bool) {
	count, err := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)
	if err != nil || count == 0 {
		return queue{}, err == nil
	}
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return queue{}, false
	}
	return queue{count, time.Duration(info.Last_data_recv) * time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED}, true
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
