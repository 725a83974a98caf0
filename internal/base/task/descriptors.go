package task

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReserveDescriptors grows the process's table of open files now. Linux otherwise
// doubles it on demand, and stops whoever opens one for tens of milliseconds each
// time: just when a stall has made clients dial, which makes more of them dial.
func ReserveDescriptors() {
	var limit unix.Rlimit
	file, err := os.Open(os.DevNull)
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	defer file.Close()
	if high, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, 1<<16))-1); err == nil {
		_ = unix.Close(high) // The table stays as large as it has been.
	}
}
