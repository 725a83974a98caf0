package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/internal/copying"
)

// A prune must write its bases before it can delete anything. So a backup keeps random bytes, which a prune deletes
// if the place is full: a file in a folder, and some objects in a bucket. A file system that compresses would keep no room for zeros.
const (
	reserveName   = "reserve"
	reserveFolder = "reserves"
	// reserveSlack allows for the file system's blocks.
	reserveSlack = 64 << 10
)

var reservePart = regexp.MustCompile(`^[0-9a-f]{12}$`)

// withMargin allows for a base that compresses worse than its indexes.
func withMargin(bytes int64) int64 { return bytes + bytes/4 }

// mostBaseBytes takes the sizes of the indexes' copies. A base has no more than its index adds up to, and
// a prune writes one for each fork that passes its mark. So this is the greatest such sum for any mark.
func mostBaseBytes(sizes map[string]int64) (most int64) {
	h := &history{indexes: map[id]indexName{}, bases: map[id]indexName{}, copies: map[indexName]uint{}}
	for object := range sizes {
		h.add(object)
	}
	ids, sums, steps := slices.Sorted(maps.Keys(h.indexes)), map[id]int64{}, map[id]int64{}
	for _, i := range ids {
		name := h.needed(i)
		size := func(number int) int64 { return sizes[strings.TrimPrefix(name.object(number), indexFolder+"/")] }
		sums[i] = sums[name.parent] + indexCopies*max(size(1), size(2))
		if most = max(most, sums[i]); sums[name.parent] > 0 {
			steps[name.parent] += sums[i]
			steps[i] -= sums[i]
		}
	}
	var passing int64
	for _, i := range ids {
		passing += steps[i]
		most = max(most, passing)
	}
	return most
}

// reserving is a store that takes no object until it has its reserve.
type reserving struct {
	store.Measured

	mu sync.Mutex
	// needed is 0 if it must be measured again. It is right while the place has so many copies of indexes.
	needed int64
	copies int
}

func withReserve(s store.Store) store.Store {
	if measured, ok := s.(store.Measured); ok {
		return &reserving{Measured: measured}
	}
	return s
}

func isFull(err error) bool { return copying.IsAny(err, syscall.ENOSPC, syscall.EDQUOT) }

// List notices the indexes of other backups, which may have forked the history. A round lists them before each point.
func (r *reserving) List(ctx context.Context, folder string) ([]string, error) {
	names, err := r.Measured.List(ctx, folder)
	r.mu.Lock()
	defer r.mu.Unlock()
	if folder == indexFolder && len(names) != r.copies {
		r.needed = 0
	}
	return names, err
}

func (r *reserving) Put(ctx context.Context, name string, content []byte) error {
	return r.put(ctx, name, int64(len(content)), func() error { return r.Measured.Put(ctx, name, content) })
}

func (r *reserving) PutFrom(ctx context.Context, name string, content *io.SectionReader) error {
	return r.put(ctx, name, content.Size(), func() error { return r.Measured.PutFrom(ctx, name, content) })
}

func (r *reserving) put(ctx context.Context, name string, size int64, put func() error) error {
	err := r.grow(ctx, name, size)
	if err == nil {
		err = put()
	}
	if err != nil { // A prune may now use the reserve, and no pack must take that room.
		r.mu.Lock()
		r.needed = 0
		r.mu.Unlock()
	}
	if isFull(err) {
		return fmt.Errorf(`%w; "quarry backup prune" makes room`, err)
	}
	return err
}

// grow precedes the put of an object.
func (r *reserving) grow(ctx context.Context, name string, size int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch object, isIndex := strings.CutPrefix(name, indexFolder+"/"); {
	case r.needed == 0:
		sizes, err := r.Sizes(ctx, indexFolder)
		if err != nil {
			return err
		} else if isIndex {
			sizes[object] = size
		}
		r.needed, r.copies = withMargin(mostBaseBytes(sizes))+reserveSlack, len(sizes)
	case isIndex:
		r.needed, r.copies = r.needed+withMargin(size), r.copies+1
	default:
		return nil
	}
	if folder, ok := r.Measured.(store.Folder); ok {
		return fillFile(folder, r.needed)
	}
	return fillObjects(ctx, r.Measured, r.needed)
}

func fillFile(folder store.Folder, bytes int64) error {
	if info, err := os.Stat(filepath.Join(folder.String(), reserveName)); err == nil {
		bytes -= info.Size()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return folder.Extend(reserveName, io.LimitReader(rand.Reader, bytes))
}

// fillObjects adds an eighth or more at a time, so that there are few.
func fillObjects(ctx context.Context, s store.Measured, bytes int64) error {
	const longestObject = 32 << 20
	sizes, err := s.Sizes(ctx, reserveFolder)
	var has int64
	for _, size := range sizes {
		has += size
	}
	for err == nil && has < bytes {
		noise := make([]byte, min(max(bytes-has, has/8), longestObject))
		_, _ = rand.Read(noise) // It cannot fail.
		has, err = has+int64(len(noise)), s.Put(ctx, reserveFolder+"/"+randomHex(), noise)
	}
	return err
}

func (a *Archive) deleteReserve(ctx context.Context) error {
	return errors.Join(a.store.Delete(ctx, reserveName), a.deleteIn(ctx, reserveFolder, reservePart.MatchString))
}

// usingReserve repeats a prune's writes if they find the place full. A running backup may take the room back
// for its reserve, and a service may take a moment to see that there is room, so it tries a few times.
func (a *Archive) usingReserve(ctx context.Context, write func() error) error {
	err := write()
	for _, pause := range []time.Duration{0, 0, time.Second, 4 * time.Second} {
		if !isFull(err) {
			break
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(pause):
		}
		// A prune that was killed may have spent the reserve on a part of a base.
		isPartialBase := func(name string) bool {
			return strings.Contains(name, "_"+string(baseKind)+"_") && strings.Contains(name, store.Partial)
		}
		if err = errors.Join(a.deleteReserve(ctx), a.deleteIn(ctx, indexFolder, isPartialBase)); err == nil {
			err = write()
		}
	}
	return err
}
