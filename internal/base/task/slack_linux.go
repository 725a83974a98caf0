package task

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetTimerSlack lets Linux end the timed sleeps of all the process's threads so much later, present
// threads and future ones. It does nothing in a program that uses cgo, where Go cannot reach every thread.
func SetTimerSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
