package task

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// monitorSlack is how late Linux may wake the runtime's monitor thread.
const monitorSlack = time.Millisecond

// SlowMonitor makes the runtime's monitor thread (sysmon) poll once a millisecond. By itself it polls
// every 20 µs while any goroutine runs or waits for the disk, which is a quarter of a node's CPU at light load.
// The price is that a goroutine in a system call keeps its place among the GOMAXPROCS for up to 2 ms.
//
// Go has no setting for this, but Linux has one for each thread: its timer slack. Without privileges
// a thread can set only its own. So all threads are given the slack, and then those that run goroutines
// take it back. In a program that uses cgo, this does nothing.
func SlowMonitor() {
	usual := timerSlack()
	if usual >= monitorSlack {
		return
	}
	if _, _, failure := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0); failure != 0 {
		return
	}
	// A thread that starts meanwhile inherits the slack, so it may take another visit.
	const mostVisits = 10
	threads, _ := runtime.ThreadCreateProfile(nil)
	for range mostVisits {
		if restoreSlack(threads, usual) == 0 {
			return
		}
	}
}

// restoreSlack visits the threads that run goroutines, and returns how many needed it.
func restoreSlack(threads int, usual time.Duration) int {
	var restored atomic.Int32
	Each(System(), threads, threads, func(int) {
		time.Sleep(monitorSlack) // Only a timer gets a goroutine onto the thread that waits for the network.
		if timerSlack() != usual {
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(usual), 0, 0, 0) // It has just worked on every thread.
			restored.Add(1)
		}
		// This occupies the thread, so that the runtime has to use another for the next goroutine.
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(5 * monitorSlack)}, nil)
	})
	return int(restored.Load())
}

func timerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // It cannot fail.
	return time.Duration(nanoseconds)
}
