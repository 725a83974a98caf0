package slab

import (
	"errors"
	"io/fs"

	"fernhill.example/quarry/internal/base/disk"
)

// ReadFile returns a small file that the store keeps beside its copies.
func (e *Engine) ReadFile(name string) ([]byte, error) { return disk.ReadFile(e.dir, name) }

// WriteFile replaces such a file, durably and atomically. Calls for one name must take turns.
// Its fsyncs are the engine's, so one that fails takes the disk out of service.
func (e *Engine) WriteFile(name string, content []byte) error {
	draft := name + draftSuffix
	if err := e.dir.Remove(draft); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := e.dir.Create(draft)
	if err != nil {
		return writeError(err)
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = e.sync(file)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = e.dir.Rename(draft, name)
	}
	if err != nil {
		return writeError(err)
	}
	return e.syncDirectory()
}

// OverwriteFile writes the start of such a file durably, with one fsync if the file exists. A crash may tear it.
func (e *Engine) OverwriteFile(name string, content []byte) error {
	file, err := e.dir.Open(name)
	if err != nil {
		return e.WriteFile(name, content)
	}
	sync, err := e.patch(file, content, 0)
	if err != nil {
		return err
	}
	return sync()
}

// PatchFile writes any part of such a file, which must exist. The function that it returns
// must be called, and makes that durable, along with all that was written before.
func (e *Engine) PatchFile(name string, content []byte, offset int64) (sync func() error, _ error) {
	file, err := e.dir.Open(name)
	if err != nil {
		return nil, err
	}
	return e.patch(file, content, offset)
}

// patch also works while the engine is suspended, as these files are how that ends.
func (e *Engine) patch(file disk.File, content []byte, offset int64) (sync func() error, _ error) {
	if _, err := file.WriteAt(content, offset); err != nil {
		return nil, writeError(errors.Join(err, file.Close()))
	}
	return func() error {
		if e.sync(file) != nil && e.failed.Load() {
			return errors.Join(ErrFailed, file.Close())
		}
		return file.Close()
	}, nil
}

// RemoveFile removes such a file durably, if it exists.
func (e *Engine) RemoveFile(name string) error {
	if err := e.dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return e.syncDirectory()
}
