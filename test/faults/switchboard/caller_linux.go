package switchboard

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// identify returns the party that holds the other end of a loopback connection,
// or "" if that end is closed already.
func (s *Switchboard) identify(connection net.Conn) string {
	inode := socketInode(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))
	if inode == 0 {
		return ""
	}
	// One search serves all who called before it began. With one each, callers on a
	// slow machine gave up and called again faster than they could be named.
	called := time.Now()
	s.holders.Lock()
	defer s.holders.Unlock()
	if !s.holders.searched.After(called) {
		s.holders.searched = time.Now()
		s.holders.byTarget = s.searchDescriptors()
	}
	return s.holders.byTarget[fmt.Sprintf("socket:[%d]", inode)]
}

// searchDescriptors returns the party for each thing that one has open.
func (s *Switchboard) searchDescriptors() map[string]string {
	s.mutex.Lock()
	parties := maps.Clone(s.parties)
	s.mutex.Unlock()
	byTarget := map[string]string{}
	for name, pid := range parties {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid())) // the pattern is valid
		for _, descriptor := range descriptors {
			if target, err := os.Readlink(descriptor); err == nil {
				byTarget[target] = name
			}
		}
	}
	return byTarget
}

// The kernel's inet_diag_req_v2 and inet_diag_msg, of sock_diag(7).
type (
	diagnosisRequest struct {
		Header                          unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		Socket                          socketID
	}
	diagnosisAnswer struct {
		Header unix.NlMsghdr
		_      uint32
		Socket socketID
		_      [4]uint32
		Inode  uint32
	}
	socketID struct {
		LocalPort, RemotePort [2]byte
		Local, Remote         [16]byte
		Interface             uint32
		Cookie                [2]uint32
	}
)

// socketInode asks the kernel for one socket. Reading /proc/net/tcp would be
// simpler, but it lists every socket of the machine: with many callers at once
// they gave up and called again faster than it could be read.
func socketInode(local, remote *net.TCPAddr) uint32 {
	const every = ^uint32(0)
	request := diagnosisRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: every}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	id := &request.Socket
	id.Cookie = [2]uint32{every, every}
	binary.BigEndian.PutUint16(id.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(id.RemotePort[:], uint16(remote.Port))
	copy(id.Local[:], local.IP.To4())
	copy(id.Remote[:], remote.IP.To4())

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	kernel := os.NewFile(uintptr(descriptor), "sock_diag")
	defer kernel.Close()
	var answer diagnosisAnswer
	if binary.Write(kernel, binary.NativeEndian, request) != nil ||
		binary.Read(kernel, binary.NativeEndian, &answer) != nil || answer.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return answer.Inode
}
