package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const lockPause = 5 * time.Millisecond

// unstoredFile keeps input that was not stored, so that it can be fed in again. Several runs may share it:
// each holds its lock from the start of a line to the end, and so never writes into another's line.
type unstoredFile struct {
	file *os.File
	// tail reads the same file. It is set if each line has a key, and must so begin on a new line.
	tail *os.File
	// midLine is set, and the lock held, while the file ends in a part of this run's line.
	midLine bool
	// givenUp ends a wait for the lock.
	givenUp func() bool
}

func openUnstored(path string, givenUp func() bool) (*unstoredFile, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return &unstoredFile{file: file, givenUp: givenUp}, nil
}

// keepLinesApart has add end a half line that another run has left. That takes a regular file that can be read.
func (u *unstoredFile) keepLinesApart() {
	if info, err := u.file.Stat(); err == nil && info.Mode().IsRegular() {
		u.tail, _ = os.Open(u.file.Name())
	}
}

// add appends data, which is not empty, whole or not at all.
func (u *unstoredFile) add(data []byte) error {
	// Where a file system has no locks, the lines are still better kept than not.
	for errors.Is(unix.Flock(int(u.file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		if time.Sleep(lockPause); u.givenUp() {
			return fmt.Errorf("%s is locked by another program", u.file.Name())
		}
	}
	err := u.write(data)
	if u.midLine = err == nil && data[len(data)-1] != '\n'; !u.midLine {
		_ = unix.Flock(int(u.file.Fd()), unix.LOCK_UN) // It fails only if locking did.
	}
	return err
}

func (u *unstoredFile) write(data []byte) error {
	before, err := u.file.Stat()
	if err != nil {
		return err
	}
	if last := []byte("\n"); u.tail != nil && !u.midLine {
		if _, err := u.tail.ReadAt(last, before.Size()-1); err == nil && last[0] != '\n' {
			data = append([]byte("\n"), data...)
		}
	}
	written, err := u.file.Write(data)
	if err != nil && written > 0 {
		_ = u.file.Truncate(before.Size()) // A full disk must leave no half line. A pipe cannot take it back.
	}
	return err
}

func (u *unstoredFile) Close() error {
	_ = u.file.Sync() // A pipe or a device cannot be synced.
	if u.tail != nil {
		_ = u.tail.Close() // It was only read.
	}
	return u.file.Close()
}
