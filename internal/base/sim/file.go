package sim

import (
	"cmp"
	"io"
	"io/fs"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

// inode is a file as the page cache shows it, as the platter has it, and the
// changes between the two.
type inode struct {
	cached, durable content
	unsynced        backlog[change]
	modifiedUnix    int64
}

// backlog holds changes that are not durable yet, oldest first.
type backlog[T any] struct {
	changes []T
	retired int
}

// mark names the changes made so far: those that a sync begun now covers.
func (b *backlog[T]) mark() int { return b.retired + len(b.changes) }

// retire removes and returns what is left of the changes before a mark.
func (b *backlog[T]) retire(mark int) []T {
	count := max(mark-b.retired, 0)
	retired := b.changes[:count]
	b.changes, b.retired = b.changes[count:], b.retired+count
	return retired
}

// file is an open disk.File.
type file struct {
	*mount
	inode  *inode
	closed bool
}

func (f *file) check() error {
	f.process.mustLive()
	if f.closed {
		return fs.ErrClosed
	}
	return nil
}

func (f *file) change(step change) {
	f.inode.cached.apply(step)
	f.inode.unsynced.changes = append(f.inode.unsynced.changes, step)
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := cmp.Or(f.check(), f.disk.readable()); err != nil {
		return 0, err
	}
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	f.disk.ReadBytes += int64(len(buffer))
	f.disk.Arm.move(f.mount, 1, int64(len(buffer)))
	cached, done := &f.inode.cached, 0
	eachSector(offset, min(int64(len(buffer)), cached.size-offset), func(index, from, to int64) {
		part := buffer[done : done+int(to-from)]
		if s := cached.at(index); s != nil {
			copy(part, s[from:to])
		} else {
			clear(part)
		}
		done += len(part)
	})
	if done < len(buffer) {
		return done, io.EOF
	}
	return done, nil
}

// WriteAt writes as much as fits, like a real disk that fills up.
func (f *file) WriteAt(buffer []byte, offset int64) (int, error) {
	if err := cmp.Or(f.check(), f.disk.writable()); err != nil {
		return 0, err
	}
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	f.disk.world.Note(xxhash.Sum64(buffer) + uint64(offset))
	f.disk.Arm.wrote(len(buffer))
	f.inode.modifiedUnix = f.process.Now().Unix()
	cached, done, free := &f.inode.cached, 0, f.disk.freeBytes()
	eachSector(offset, int64(len(buffer)), func(index, from, to int64) {
		if cached.at(index) == nil {
			free -= sectorBytes
		}
		if free >= 0 {
			s := cached.copyOf(index)
			done += copy(s[from:to], buffer[done:])
			f.change(change{index: index, sector: s, size: index*sectorBytes + to})
		}
	})
	if done < len(buffer) {
		return done, syscall.ENOSPC
	}
	return done, nil
}

func (f *file) Truncate(size int64) error {
	if err := cmp.Or(f.check(), f.disk.writable()); err != nil {
		return err
	}
	f.change(change{truncates: true, size: size})
	return nil
}

func (f *file) Punch(offset, length int64) error {
	if err := cmp.Or(f.check(), f.disk.writable()); err != nil {
		return err
	}
	cached := &f.inode.cached
	eachSector(offset, min(length, cached.size-offset), func(index, from, to int64) {
		f.change(change{index: index, sector: cached.zeroed(index, from, to)})
	})
	return nil
}

// Sync that fails does as Linux does: the changes stay readable, count as
// clean, and never reach the platter, so a second Sync succeeds and lies.
func (f *file) Sync() error {
	if err := f.check(); err != nil {
		return err
	}
	mark := f.inode.unsynced.mark()
	err := f.awaitSync()
	if covered := f.inode.unsynced.retire(mark); err == nil {
		for _, step := range covered {
			f.inode.durable.apply(step)
		}
	}
	return err
}

func (f *file) Close() error {
	err := f.check()
	f.closed = true
	return err
}
