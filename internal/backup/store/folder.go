package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Partial is in the name of a file that a Put was writing when it was killed.
const Partial = ".partial-"

// Folder is a Store in a file system. Only its owner can read what it creates.
type Folder string

func (f Folder) String() string { return string(f) }

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Prepare implements [Store].
func (f Folder) Prepare(_ context.Context, folders ...string) error {
	for _, folder := range folders {
		if err := os.MkdirAll(f.path(folder), 0o700); err != nil {
			return err
		}
	}
	_ = syncFolder(f.path("..")) // The user may have no right to read that one.
	return syncFolder(string(f))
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
	if _, err = io.Copy(file, content); err == nil {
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

// Delete implements [Store].
func (f Folder) Delete(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
