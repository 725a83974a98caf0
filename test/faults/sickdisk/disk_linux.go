package sickdisk

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// A Disk is a folder as the processes see it that were started in [Disk.Do].
// It holds two threads until the program ends: a thread that ended would take its children with it.
type Disk struct {
	folder  string
	jobs    chan func()
	illness atomic.Pointer[Illness]
}

// Access is what a call does to the disk.
type Access int

// The kinds of access. Writes count only if they name their offset, which those to a socket never do.
const (
	Read Access = iota
	Write
	Create
	Sync
)

// An Illness decides the fate of a call: after the delay it fails with the error, or goes on if that is zero.
type Illness func(Access) (time.Duration, syscall.Errno)

// Dead fails all but fsync, which has nothing left to write.
func Dead(access Access) (time.Duration, syscall.Errno) {
	if access == Sync {
		return 0, 0
	}
	return 0, syscall.EIO
}

// ReadOnly is a file system that was remounted after an error.
func ReadOnly(access Access) (time.Duration, syscall.Errno) {
	if access == Write || access == Create {
		return 0, syscall.EROFS
	}
	return 0, 0
}

// Full has no room for another file.
func Full(access Access) (time.Duration, syscall.Errno) {
	if access == Create {
		return 0, syscall.ENOSPC
	}
	return 0, 0
}

// Hung answers nothing, and what it holds stays held after a cure.
func Hung(Access) (time.Duration, syscall.Errno) { return 24 * time.Hour, 0 }

// Slow takes that long for each fsync.
func Slow(delay time.Duration) Illness {
	return func(access Access) (time.Duration, syscall.Errno) {
		if access == Sync {
			return delay, 0
		}
		return 0, 0
	}
}

// New returns a sound disk. It fails where the kernel or a sandbox does not allow the filter.
func New(folder string) (*Disk, error) {
	d := &Disk{folder: folder + "/", jobs: make(chan func())}
	installed := make(chan error)
	go func() {
		runtime.LockOSThread() // The filter is this thread's alone, and its children inherit it.
		listener, err := installFilter()
		if installed <- err; err == nil {
			go d.supervise(listener)
		}
		for job := range d.jobs {
			job()
		}
	}()
	return d, <-installed
}

// Do calls start, and puts the processes that it starts on this disk.
func (d *Disk) Do(start func()) {
	done := make(chan struct{})
	d.jobs <- func() {
		defer close(done)
		start()
	}
	<-done
}

// Infect holds for all calls from now on.
func (d *Disk) Infect(illness Illness) { d.illness.Store(&illness) }

// Cure lets all calls from now on pass.
func (d *Disk) Cure() { d.illness.Store(nil) }
