// Package scratch holds what a program knows about more files than fit into its memory. Small amounts
// stay in memory, and never touch a disk. The rest goes to the temporary folder, encrypted, and ends with the program.
package scratch

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
)

// ErrFailed is in each error of the temporary folder.
var ErrFailed = errors.New("the temporary folder failed; $TMPDIR can name another, on a disk with room")

// failure hides its cause, which could pass for damage to a backup, unless the disk is full: a backup may share that disk, and have a reserve on it.
func failure(cause error) error {
	if errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFailed, cause)
	}
	return fmt.Errorf("%w: %s", ErrFailed, cause.Error())
}

// Space has the tables of one task, and remembers the first failure of any. After that they may give wrong
// answers, so a caller asks [Space.Err] before it acts on what it has read. It is safe for concurrent use.
type Space struct {
	failed atomic.Pointer[error]

	mu     sync.Mutex
	tables map[clearer]bool
}

type clearer interface{ Clear() }

// Err returns nil if all answers so far were right.
func (s *Space) Err() error {
	if err := s.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// note reports whether there is no error.
func (s *Space) note(err error) bool {
	if err != nil {
		s.failed.CompareAndSwap(nil, new(failure(err)))
	}
	return err == nil
}

// Close frees the disk. No table may be in use.
func (s *Space) Close() {
	s.mu.Lock()
	tables := maps.Clone(s.tables)
	s.mu.Unlock()
	for table := range tables {
		table.Clear()
	}
}

func (s *Space) track(table clearer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tables == nil {
		s.tables = map[clearer]bool{}
	}
	s.tables[table] = true
}

func (s *Space) forget(table clearer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.tables, table)
}

const folderPattern = "quarry-scratch-*"

// makeFolder returns a folder that is locked while it is open, and first removes those of programs that were killed.
func makeFolder() (*os.File, error) {
	removeAbandoned()
	path, err := os.MkdirTemp("", folderPattern)
	if err != nil {
		return nil, err
	}
	folder, err := lock(path, syscall.LOCK_EX)
	if err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return folder, nil
}

func lock(path string, how int) (*os.File, error) {
	folder, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	} else if err := syscall.Flock(int(folder.Fd()), how); err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}

// removeAbandoned leaves an empty folder, whose maker may be about to lock it. Any failure costs only room.
func removeAbandoned() {
	entries, _ := os.ReadDir(os.TempDir())
	for _, entry := range entries {
		if matches, _ := filepath.Match(folderPattern, entry.Name()); !matches {
			continue
		}
		if folder, err := lock(filepath.Join(os.TempDir(), entry.Name()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			if names, _ := folder.Readdirnames(1); len(names) > 0 {
				_ = os.RemoveAll(folder.Name())
			}
			_ = folder.Close()
		}
	}
}
