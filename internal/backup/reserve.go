package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/internal/copying"
)

// A prune must write its bases before it can delete anything. So a backup in a folder keeps a file that a prune
// deletes if the disk is full. That is as large as all indexes together, as a base has no more than they add up to.
const (
	reserveName = "reserve"
	// reserveSlack allows for the file system's blocks.
	reserveSlack = 64 << 10
)

// reserving is a folder that takes no object until it has its reserve.
type reserving struct {
	store.Folder

	mu     sync.Mutex
	filled bool
}

func withReserve(s store.Store) store.Store {
	if folder, ok := s.(store.Folder); ok {
		return &reserving{Folder: folder}
	}
	return s
}

func isFull(err error) bool { return copying.IsAny(err, syscall.ENOSPC, syscall.EDQUOT) }

func (r *reserving) Put(ctx context.Context, name string, content []byte) error {
	return r.put(name, int64(len(content)), func() error { return r.Folder.Put(ctx, name, content) })
}

func (r *reserving) PutFrom(ctx context.Context, name string, content *io.SectionReader) error {
	return r.put(name, content.Size(), func() error { return r.Folder.PutFrom(ctx, name, content) })
}

func (r *reserving) put(name string, size int64, put func() error) error {
	var growth int64
	if strings.HasPrefix(name, indexFolder+"/") {
		growth = size
	}
	err := r.grow(growth)
	if err == nil {
		err = put()
	}
	if isFull(err) {
		return fmt.Errorf(`%w; "quarry backup prune" makes room`, err)
	}
	return err
}

func (r *reserving) grow(bytes int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	reserve, err := os.OpenFile(filepath.Join(r.String(), reserveName), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := reserve.Stat()
	if err == nil && (!r.filled || info.Size() < reserveSlack) {
		var indexes int64
		indexes, err = folderBytes(filepath.Join(r.String(), indexFolder))
		bytes += indexes + reserveSlack - info.Size()
	}
	if err == nil && bytes > 0 {
		_, err = io.CopyN(reserve, rand.Reader, bytes) // A file system that compresses would keep no room for zeros.
	}
	err = errors.Join(err, reserve.Close())
	r.filled = err == nil
	return err
}

func folderBytes(path string) (bytes int64, _ error) {
	files, err := os.ReadDir(path)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			bytes += info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return bytes, err
}

// usingReserve repeats a prune's writes if they find the disk full. A running backup may take the room back for its reserve, so it tries a few times.
func (a *Archive) usingReserve(ctx context.Context, write func() error) error {
	const attempts = 3
	err := write()
	for attempt := 0; attempt < attempts && isFull(err); attempt++ {
		if err = a.store.Delete(ctx, reserveName); err == nil {
			err = write()
		}
	}
	return err
}
