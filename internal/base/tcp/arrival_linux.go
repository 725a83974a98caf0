package tcp

import (
	"time"

	"golang.org/x/sys/unix"
)

func unread(descriptor uintptr) int64 {
	count, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) // A broken socket has none.
	return int64(count)
}

// infoOf returns zeros for a broken socket.
func infoOf(descriptor uintptr) *unix.TCPInfo {
	info, _ := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	return info
}

func sinceReceived(descriptor uintptr) time.Duration {
	return time.Duration(infoOf(descriptor).Last_data_recv) * time.Millisecond
}

// sinceSent returns how long ago bytes were last sent, or else the connection was made.
func sinceSent(descriptor uintptr) time.Duration {
	return time.Duration(infoOf(descriptor).Last_data_sent) * time.Millisecond
}

func peerLeft(descriptor uintptr) bool { return infoOf(descriptor).State != unix.BPF_TCP_ESTABLISHED }
