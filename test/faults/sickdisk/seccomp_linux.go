package sickdisk

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// trapped are the calls that a disk sees. Each has a descriptor first, and some then a path from there.
var trapped = map[int32]struct {
	access  Access
	hasPath bool
}{
	unix.SYS_OPENAT:     {Read, true},
	unix.SYS_PREAD64:    {Read, false},
	unix.SYS_GETDENTS64: {Read, false},
	unix.SYS_PWRITE64:   {Write, false},
	unix.SYS_PWRITEV:    {Write, false},
	unix.SYS_FTRUNCATE:  {Write, false},
	unix.SYS_FALLOCATE:  {Write, false},
	unix.SYS_RENAMEAT:   {Write, true},
	unix.SYS_RENAMEAT2:  {Write, true},
	unix.SYS_UNLINKAT:   {Write, true},
	unix.SYS_MKDIRAT:    {Create, true},
	unix.SYS_FSYNC:      {Sync, false},
	unix.SYS_FDATASYNC:  {Sync, false},
}

// notice is the kernel's struct seccomp_notif, and reply its struct seccomp_notif_resp.
type (
	notice struct {
		id        uint64
		thread    uint32
		_         uint32
		number    int32
		_         uint32
		_         uint64
		arguments [6]uint64
	}
	reply struct {
		id    uint64
		_     int64
		errno int32
		flags uint32
	}
)

func installFilter() (listener uintptr, err error) {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // loads the call's number
	for number := range trapped {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(number), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, os.NewSyscallError("prctl", err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := syscall.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, os.NewSyscallError("seccomp", errno)
	}
	return listener, nil
}

func (d *Disk) supervise(listener uintptr) {
	for {
		var call notice
		switch _, _, errno := syscall.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno {
		case 0:
		case syscall.EINTR, syscall.ENOENT: // A signal has interrupted this wait, or that call.
			continue
		default:
			panic(os.NewSyscallError("receive a call on a disk", errno))
		}
		if delay, errno := d.fate(call); delay == 0 {
			answer(listener, call, errno)
		} else {
			time.AfterFunc(delay, func() { answer(listener, call, errno) })
		}
	}
}

func answer(listener uintptr, call notice, errno syscall.Errno) {
	r := reply{id: call.id, errno: -int32(errno)}
	if errno == 0 {
		r.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	for { // Any other failure means that the caller is gone.
		if _, _, errno := syscall.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&r))); errno != syscall.EINTR {
			return
		}
	}
}

func (d *Disk) fate(call notice) (time.Duration, syscall.Errno) {
	illness := d.illness.Load()
	if illness == nil || !strings.HasPrefix(call.path()+"/", d.folder) {
		return 0, 0
	}
	access := trapped[call.number].access
	switch flags := call.arguments[2]; {
	case call.number != unix.SYS_OPENAT:
	case flags&unix.O_CREAT != 0:
		access = Create
	case flags&unix.O_ACCMODE != unix.O_RDONLY:
		access = Write
	}
	return (*illness)(access)
}

// path is that of the file which the call is about. It is empty if the caller is gone.
func (n notice) path() string {
	var path string
	if trapped[n.number].hasPath {
		if path = n.text(n.arguments[1]); strings.HasPrefix(path, "/") {
			return path
		}
	}
	base, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", n.thread, int32(n.arguments[0])))
	return base + "/" + path
}

func (n notice) text(address uint64) string {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", n.thread))
	if err != nil {
		return ""
	}
	defer memory.Close()
	buffer := make([]byte, unix.PathMax)
	_, _ = memory.ReadAt(buffer, int64(address)) // It may run into the end of a mapping.
	text, _, _ := bytes.Cut(buffer, []byte{0})
	return string(text)
}
