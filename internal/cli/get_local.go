package cli

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/internal/localtree"
)

// maxSymlinks is as many as Linux follows.
const maxSymlinks = 40

// followSymlinks returns the path at which opening this one would find or create a file.
func followSymlinks(path string) (string, error) {
	for range maxSymlinks {
		target, err := os.Readlink(path)
		if err != nil {
			return path, nil // It is no link. Any other trouble shows when it is used.
		}
		if dir, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = dir + target // Join would cancel a ".." against a folder that may be a link.
		}
		path = target
	}
	return "", &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
}

// replaceLocal puts content at path, whole or not at all. A symbolic link stays, and
// its target is replaced. A file keeps its permissions; its other hard links keep the old content.
func replaceLocal(path string, content io.Reader) error {
	path, err := followSymlinks(path)
	if err != nil {
		return err
	}
	mode := os.FileMode(0o666)
	old, err := os.Stat(path)
	if err == nil {
		mode, err = 0o600, unix.Access(path, unix.W_OK) // A rename would not ask.
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return &fs.PathError{Op: "replace", Path: path, Err: err}
	}
	dir, _ := filepath.Split(path)
	partial, err := os.OpenFile(dir+".quarry-"+rand.Text(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	if _, err = io.Copy(partial, content); err == nil && old != nil {
		err = localtree.CopyPermissions(partial, path, old)
	}
	if err == nil {
		err = partial.Sync() // Or a power cut could leave the name with neither content.
	}
	if err := errors.Join(err, partial.Close()); err != nil {
		return err
	}
	return os.Rename(partial.Name(), path)
}

// writeThrough is for a device or a pipe, which a rename would destroy.
func writeThrough(path string, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
