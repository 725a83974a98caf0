package kv

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fernhill.example/quarry/internal/base/disk"
)

// pinnedFS keeps Pebble out of a directory that has taken the place of its own, as by a mount.
// Its open manifest would otherwise name tables that lie in the other one, and neither could be opened again.
// It guards the calls that Pebble makes once it is open.
type pinnedFS struct {
	vfs.FS
	dir disk.PinnedDir
}

// open checks again afterwards, as the directories may be exchanged during the call.
func (p pinnedFS) open(call func() (vfs.File, error)) (vfs.File, error) {
	if err := p.dir.Check(); err != nil {
		return nil, err
	}
	file, err := call()
	if other := p.dir.Check(); other != nil {
		if err == nil {
			other = errors.Join(other, file.Close())
		}
		return nil, other
	}
	return file, err
}

func (p pinnedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

// Open must not report a table as missing, which would count as damage.
func (p pinnedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.Open(name, options...) })
}

func (p pinnedFS) Remove(name string) error {
	if err := p.dir.Check(); err != nil {
		return err
	}
	return p.FS.Remove(name)
}

func (p pinnedFS) Rename(from, to string) error {
	if err := p.dir.Check(); err != nil {
		return err
	}
	return p.FS.Rename(from, to)
}

func (p pinnedFS) Unwrap() vfs.FS { return p.FS }
