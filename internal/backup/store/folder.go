package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Partial is in the name of a file that a Put was writing when it was killed.
const Partial = ".partial-"

// Folder is a Store in a file system. Only its owner can read what it creates: see [Folder.handOver].
type Folder string

func (f Folder) String() string { return string(f) }

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Prepare implements [Store].
func (f Folder) Prepare(_ context.Context, folders ...string) error {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	for _, folder := range folders {
		if err := f.makeFolder(folder); err != nil {
			return err
		}
	}
	_ = syncFolder(f.path("..")) // The user may have no right to read that one.
	return syncFolder(string(f))
}

func (f Folder) makeFolder(name string) error {
	user, group, foreign := f.owner()
	if err := os.Mkdir(f.path(name), 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil || !foreign {
		return err
	}
	_ = os.Lchown(f.path(name), user, group) // Where root may not do that, the backup is its own.
	return nil
}

// owner returns that of the indexes, or else of the place. It is foreign if root is writing into another user's backup.
func (f Folder) owner() (user, group int, foreign bool) {
	if os.Geteuid() != 0 {
		return 0, 0, false
	}
	for _, name := range []string{IndexFolder, ""} {
		var info syscall.Stat_t
		if syscall.Stat(f.path(name), &info) == nil {
			return int(info.Uid), int(info.Gid), info.Uid != 0
		}
	}
	return 0, 0, false
}

// handOver gives a new file to the backup's owner, who could otherwise not read what root has written.
func (f Folder) handOver(file *os.File) error {
	user, group, foreign := f.owner()
	var info syscall.Stat_t
	if !foreign || syscall.Fstat(int(file.Fd()), &info) == nil && int(info.Uid) == user {
		return nil
	}
	return file.Chown(user, group)
}

// Extend appends to a file, which it creates if need be. It is not durable.
func (f Folder) Extend(name string, content io.Reader) error {
	file, err := os.OpenFile(f.path(name), os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	} else if err = f.handOver(file); err == nil {
		_, err = io.Copy(file, content)
	}
	return errors.Join(err, file.Close())
}

// Put implements [Store].
func (f Folder) Put(_ context.Context, name string, content []byte) error {
	return f.put(name, bytes.NewReader(content))
}

// PutFrom implements [Store].
func (f Folder) PutFrom(_ context.Context, name string, content *io.SectionReader) error {
	return f.put(name, content)
}

func (f Folder) put(name string, content io.Reader) error {
	folder, base := filepath.Split(f.path(name))
	file, err := os.CreateTemp(folder, base+Partial)
	if err != nil {
		return err
	}
	if err = f.handOver(file); err == nil {
		_, err = io.Copy(file, content)
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), f.path(name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncFolder(folder)
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Get implements [Store].
func (f Folder) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	if length == Whole {
		content, err := os.ReadFile(f.path(name))
		return content[min(offset, int64(len(content))):], err
	}
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, max(min(length, info.Size()-offset), 0))
	count, err := file.ReadAt(content, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:count], err
}

// List implements [Store]. A copy of a backup may lack its empty folders.
func (f Folder) List(_ context.Context, folder string) ([]string, error) {
	opened, err := os.Open(f.path(folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer opened.Close()
	return opened.Readdirnames(0)
}

// Sizes implements [Measured].
func (f Folder) Sizes(ctx context.Context, folder string) (map[string]int64, error) {
	names, err := f.List(ctx, folder)
	sizes := make(map[string]int64, len(names))
	for _, name := range names {
		if info, err := os.Lstat(f.path(filepath.Join(folder, name))); err == nil {
			sizes[name] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, err
}

// Delete implements [Store].
func (f Folder) Delete(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
