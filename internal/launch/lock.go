package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// lockFile is locked by the process that runs as a directory's owner. The kernel
// names the holder of such a lock, so unlike a recorded pid it is never stale:
// a signal cannot reach another process that has inherited the number.
const lockFile = "lock"

// lockTimeout lets a killed predecessor finish dying.
const lockTimeout = 5 * time.Second

// filesLockTimeout lets another command finish, which may have to wait for a gateway.
const filesLockTimeout = 30 * time.Second

// Lock makes this process the only one to use dir, until the lock is closed
// or the process ends. A node locks its identity directory, which is how Up
// finds it whoever started it.
func Lock(ctx context.Context, dir string) (io.Closer, error) {
	file, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	poll(ctx, func() bool {
		err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
		return !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EACCES)
	})
	if err == nil {
		return file, nil
	}
	if pid, _ := lockOwner(dir); pid != 0 {
		err = fmt.Errorf("%s is in use by process %d", dir, pid)
	}
	return nil, errors.Join(err, file.Close())
}

// lockFiles keeps other commands from changing the authority and the descriptions in dir.
// It is not Lock, which Up holds on the same directory for as long as it runs.
func lockFiles(ctx context.Context, dir string) (io.Closer, error) {
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, filesLockTimeout)
	defer cancel()
	poll(ctx, func() bool {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		return !errors.Is(err, syscall.EWOULDBLOCK)
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("another command is changing %s: %w", dir, err), file.Close())
	}
	return file, nil
}

// lockOwner returns the other process that has locked dir, or 0.
func lockOwner(dir string) (int, error) {
	file, err := os.Open(filepath.Join(dir, lockFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK {
		return 0, err
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("%s is in use by a process of another container or machine", dir)
	}
	return int(lock.Pid), nil
}

const pollInterval = 25 * time.Millisecond

// poll reports whether done held before ctx ended.
func poll(ctx context.Context, done func() bool) bool {
	for !done() {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pollInterval):
		}
	}
	return true
}
