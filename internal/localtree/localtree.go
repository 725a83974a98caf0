// Package localtree writes keys as files below a local folder. Keys are other people's text, so none
// reaches outside the folder, by dots or by a symbolic link, and no two keys share a path.
package localtree

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

const copyBytes = 256 << 10

var copyBuffers = sync.Pool{New: func() any { return new([copyBytes]byte) }}

// ErrNoPath is the error of a key that is no plain path. To clean it up would give it the place of another key.
var ErrNoPath = errors.New(`the key is no path: it has a NUL, or a part that is empty, "." or ".."`)

// Tree is a folder that one program at a time writes to. It is safe for concurrent use.
type Tree struct {
	root      *os.Root
	lock      *os.File
	flusher   flusher
	spellings *Spellings
	// readers bounds the files that are being read back, as one sync may release thousands.
	readers chan struct{}

	// mu keeps the check of a name and its use together, and guards changed.
	mu sync.Mutex
	// changed has the folders that exist for certain, and must be synced in the end.
	changed map[string]bool
}

// Open makes the folder if it is missing.
func Open(folder string) (*Tree, error) {
	if err := os.MkdirAll(folder, 0o777); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(folder)
	if err != nil {
		return nil, err
	}
	lock, err := root.Open(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	if errors.Is(unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("another command is writing to %s", folder), lock.Close(), root.Close())
	}
	return &Tree{
		root: root, lock: lock, flusher: flusher{folder: lock}, spellings: NewSpellings(root), readers: make(chan struct{}, 32), changed: map[string]bool{".": true},
	}, nil
}

// Close makes the names that were written durable.
func (t *Tree) Close() (err error) {
	for name := range t.changed {
		folder, openErr := t.root.Open(name)
		if err = errors.Join(err, openErr); openErr == nil {
			err = errors.Join(err, folder.Sync(), folder.Close())
		}
	}
	return errors.Join(err, t.lock.Close(), t.root.Close())
}

// Check fails unless a key can be a path.
func Check(key string) error {
	if !fs.ValidPath(key) || key == "." || strings.ContainsRune(key, 0) {
		return ErrNoPath
	} else if copying.IsDraft(key) {
		return copying.ErrReserved
	}
	return nil
}

// Look describes what has a key's path, and follows no symbolic link at its end. The mode has only the type.
func (t *Tree) Look(key string) (Stamp, fs.FileMode, error) {
	if err := Check(key); err != nil {
		return Stamp{}, 0, err
	}
	stamp, kind, err := t.stampAt(key)
	if err == nil {
		err = t.spellings.Check(key)
	}
	return stamp, kind, err
}

// MakeFolder makes the folder of a key, and those above it.
func (t *Tree) MakeFolder(key string) error {
	if err := Check(key); err != nil {
		return err
	}
	return t.makeFolder(key)
}

func (t *Tree) makeFolder(name string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.changed[name] {
		return nil
	}
	if err := t.root.MkdirAll(name, 0o777); errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "mkdir", Path: name, Err: unix.ENOTDIR} // It is not the key's own place that is taken.
	} else if err != nil {
		return err
	}
	for ; !t.changed[name]; name = path.Dir(name) {
		t.changed[name] = true
	}
	return nil
}

// Write puts content at a key's path, whole or not at all, also after a power cut. It keeps the permissions of a file that it replaces.
func (t *Tree) Write(key string, content io.Reader, modified time.Time, existing Existing) error {
	return t.fill(key, modified, existing, func(file *os.File, written *copying.Sum) ([]client.ByteRange, error) {
		buffer := copyBuffers.Get().(*[copyBytes]byte)
		defer copyBuffers.Put(buffer)
		size, err := io.CopyBuffer(io.MultiWriter(file, written), content, buffer[:])
		return []client.ByteRange{{Length: size}}, err
	})
}

// WriteAround is Write for content that leaves out some holes.
func (t *Tree) WriteAround(key string, content copying.Bytes, size int64, modified time.Time, existing Existing) error {
	return t.fill(key, modified, existing, func(file *os.File, written *copying.Sum) ([]client.ByteRange, error) {
		parts := slices.Collect(client.Between(content.Holes, 0, size))
		for _, part := range parts {
			if _, err := io.CopyN(io.MultiWriter(io.NewOffsetWriter(file, part.Offset), written), content.Reader, part.Length); err != nil {
				return nil, err
			}
		}
		return parts, file.Truncate(size)
	})
}

// ReadBack checks that some ranges of a file, which has been synced, lead from one sum to the other.
func (t *Tree) ReadBack(key string, parts []client.ByteRange, before, written copying.Sum) error {
	t.readers <- struct{}{}
	defer func() { <-t.readers }()
	file, err := t.OpenToRead(key)
	if errors.Is(err, fs.ErrPermission) { // It has the mode of the file that it replaces.
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	dropCache(file)
	var readers []io.Reader
	var size int64
	for _, part := range parts {
		readers, size = append(readers, io.NewSectionReader(file, part.Offset, part.Length)), size+part.Length
	}
	return before.ReadBack(copying.Bytes{Reader: io.MultiReader(readers...)}, size, written)
}

// fill has write fill a new, empty file, and say where it has put the bytes of its sum.
func (t *Tree) fill(key string, modified time.Time, existing Existing, write func(*os.File, *copying.Sum) ([]client.ByteRange, error)) error {
	return t.place(key, existing, func(partial string) error {
		mode := os.FileMode(0o666)
		old, err := t.root.Lstat(key)
		replaces := err == nil && old.Mode().IsRegular()
		if replaces {
			mode = 0o600
		}
		file, err := t.root.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
		if err != nil {
			return err
		}
		var parts []client.ByteRange
		var written copying.Sum
		if err = HoldDraft(file); err == nil {
			parts, err = write(file, &written)
		}
		if err == nil && replaces {
			err = CopyPermissions(file, t.root.Name()+"/"+key, old)
		}
		if err == nil {
			err = t.setTime(partial, modified)
		}
		if err != nil {
			return errors.Join(err, file.Close())
		} else if err := t.flusher.close(file); err != nil {
			return err
		}
		return t.ReadBack(partial, parts, copying.Sum{}, written)
	})
}

// OpenToAppend opens a file that exists.
func (t *Tree) OpenToAppend(key string) (*os.File, error) {
	return t.root.OpenFile(key, os.O_WRONLY|os.O_APPEND|unix.O_NONBLOCK, 0)
}

// OpenToRead does not wait if a pipe has taken the file's place.
func (t *Tree) OpenToRead(key string) (*os.File, error) {
	return t.root.OpenFile(key, os.O_RDONLY|unix.O_NONBLOCK, 0)
}

// SetTime sets a file's time of modification.
func (t *Tree) SetTime(key string, modified time.Time, existing Existing) error {
	return t.ifAllowed(key, existing, func() error { return t.setTime(key, modified) })
}

// Remove removes a file.
func (t *Tree) Remove(key string, existing Existing) error {
	return t.ifAllowed(key, existing, func() error { return t.root.Remove(key) })
}

// RemoveFolder removes a folder that is empty.
func (t *Tree) RemoveFolder(key string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	err := t.inFolderOf("rmdir", key, func(folder int, base string) error { return unix.Unlinkat(folder, base, unix.AT_REMOVEDIR) })
	if err == nil {
		delete(t.changed, key)
	}
	return err
}

// Relate reports whether two keys have the same file, and whether theirs are alike in kind, size, time, mode and owners.
func (t *Tree) Relate(key, otherKey string) (same, alike bool) {
	a, err := t.root.Lstat(key)
	b, otherErr := t.root.Lstat(otherKey)
	if err != nil || otherErr != nil {
		return false, false
	}
	ours, _ := a.Sys().(*syscall.Stat_t)
	theirs, _ := b.Sys().(*syscall.Stat_t)
	return os.SameFile(a, b), a.Mode() == b.Mode() && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime()) && ours.Uid == theirs.Uid && ours.Gid == theirs.Gid
}

// Link gives a file a further name, unless it has that already.
func (t *Tree) Link(key, newKey string, existing Existing) error {
	if err := cmp.Or(Check(key), Check(newKey)); err != nil {
		return err
	}
	file, err := t.root.Lstat(key)
	if err != nil {
		return err
	}
	if other, err := t.root.Lstat(newKey); err == nil && os.SameFile(file, other) {
		return nil
	}
	return t.place(newKey, existing, func(partial string) error { return t.root.Link(key, partial) })
}

// place makes a file under a name of its own, and then moves it. That name depends
// only on the key and the mount, so the next attempt removes what one that was killed has left.
func (t *Tree) place(key string, existing Existing, create func(partial string) error) error {
	if err := Check(key); err != nil {
		return err
	}
	if err := t.makeFolder(path.Dir(key)); err != nil {
		return err
	}
	partial := path.Join(path.Dir(key), DraftsIn(t.root.Name()+"/"+path.Dir(key)).Name(key))
	err := create(partial)
	if errors.Is(err, fs.ErrExist) {
		if err = t.root.Remove(partial); err == nil {
			err = create(partial)
		}
	}
	if err == nil {
		err = t.ifAllowed(key, existing, func() error { return t.root.Rename(partial, key) })
	}
	if err != nil {
		_ = t.root.Remove(partial) // There may be none.
	}
	return err
}

// ifAllowed makes a change if a key's place is free, or has a file that may go. No file system
// has conditions, so another program's write can still come between these two system calls.
func (t *Tree) ifAllowed(key string, existing Existing, change func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch found, kind, err := t.stampAt(key); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case kind.IsDir():
		return &fs.PathError{Op: "write", Path: key, Err: unix.EISDIR}
	case !existing(found):
		return &fs.PathError{Op: "write", Path: key, Err: fs.ErrExist}
	}
	return change()
}
