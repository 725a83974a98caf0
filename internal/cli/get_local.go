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
	partial, err := createDraft(path, path, mode)
	if errors.Is(err, fs.ErrExist) { // Another command is downloading to the same path.
		partial, err = createDraft(path, rand.Text(), mode)
	}
	if err != nil {
		return err
	}
	defer partial.Close() // That ends its lock, so it comes last. Sync has reported all that it could.
	if _, err = io.Copy(partial, content); err == nil && old != nil {
		err = localtree.CopyPermissions(partial, path, old)
	}
	if err == nil {
		err = partial.Sync() // Or a power cut could leave the name with neither content.
	}
	if err == nil {
		err = os.Rename(partial.Name(), path)
	}
	if err != nil {
		_ = os.Remove(partial.Name()) // The next attempt does so too.
	}
	return err
}

// createDraft makes a locked file beside path, in place of one that a killed command has left for the same key.
func createDraft(path, key string, mode os.FileMode) (*os.File, error) {
	dir, _ := filepath.Split(path)
	name := dir + localtree.DraftsIn(dir+".").Name("/"+filepath.Base(key)) // No key of a folder's download begins so.
	localtree.DiscardDraft(name)
	draft, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return nil, err
	} else if err := localtree.HoldDraft(draft); err != nil {
		return nil, errors.Join(err, draft.Close())
	}
	return draft, nil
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
