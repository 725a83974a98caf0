package disk

import (
	"errors"
	"io/fs"
	"os"
)

// ErrOtherDirectory means that a path no longer leads to the directory that was pinned.
var ErrOtherDirectory = errors.New("another folder has taken the place of the one that was opened, as by a mount: " +
	"the first has what was written meanwhile, so keep it; then put it back, or restart the node")

// PinnedDir is a Dir that stays the one that was opened.
type PinnedDir interface {
	Dir
	// Check returns ErrOtherDirectory while the path leads to another directory.
	Check() error
	// CheckPresent is Check, and returns the same while the path leads nowhere, as after the unmount of a parent.
	CheckPresent() error
}

// OpenPinned is Open for a caller that remembers what its directory holds. While the path leads to
// another one, as after a mount over it or an unmount, the calls fail and leave that untouched.
func OpenPinned(path string) (PinnedDir, error) {
	dir, err := open(path)
	if err != nil {
		return nil, err
	}
	return pinnedDir{dir}, nil
}

type pinnedDir struct{ dir openDir }

// Check leaves a path that leads nowhere to the call itself.
func (d pinnedDir) Check() error {
	path := string(d.dir.systemDir)
	if found, err := os.Stat(path); err == nil && !os.SameFile(found, d.dir.opened) {
		return &fs.PathError{Op: "use", Path: path, Err: ErrOtherDirectory}
	}
	return nil
}

func (d pinnedDir) CheckPresent() error {
	path := string(d.dir.systemDir)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return &fs.PathError{Op: "use", Path: path, Err: ErrOtherDirectory}
	}
	return d.Check()
}

func (d pinnedDir) Create(name string) (File, error) {
	if err := d.Check(); err != nil {
		return nil, err
	}
	return d.dir.Create(name)
}

func (d pinnedDir) Open(name string) (File, error) {
	if err := d.Check(); err != nil {
		return nil, err
	}
	return d.dir.Open(name)
}

func (d pinnedDir) Remove(name string) error {
	if err := d.Check(); err != nil {
		return err
	}
	return d.dir.Remove(name)
}

func (d pinnedDir) Rename(from, to string) error {
	if err := d.Check(); err != nil {
		return err
	}
	return d.dir.Rename(from, to)
}

func (d pinnedDir) List() ([]string, error) {
	if err := d.Check(); err != nil {
		return nil, err
	}
	return d.dir.List()
}

func (d pinnedDir) Stat(name string) (Info, error) {
	if err := d.Check(); err != nil {
		return Info{}, err
	}
	return d.dir.Stat(name)
}

// Space fails too, so that files which are still open take no more appends.
func (d pinnedDir) Space() (Space, error) {
	path := string(d.dir.systemDir)
	if found, err := os.Stat(path); err != nil {
		return Space{}, err
	} else if !os.SameFile(found, d.dir.opened) {
		return Space{}, &fs.PathError{Op: "use", Path: path, Err: ErrOtherDirectory}
	}
	return spaceOf(d.dir.spare)
}

// Sync goes to the pinned directory. An error would count as a failed fsync.
func (d pinnedDir) Sync() error {
	if d.Check() != nil {
		return d.dir.spare.Sync()
	}
	return d.dir.Sync()
}
