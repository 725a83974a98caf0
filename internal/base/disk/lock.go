package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// ErrLocked means that another process is using a directory.
var ErrLocked = errors.New("another process is using this directory")

// Lock keeps other processes out of the directory at path, creating it if need
// be, until the result is closed or this process ends. The caller must keep the
// result: the garbage collector would close it.
func Lock(path string) (io.Closer, error) {
	if err := makeDirectory(filepath.Clean(path)); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), directory.Close())
	}
	return directory, nil
}
