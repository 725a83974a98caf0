package slab

import (
	"errors"
	"log/slog"
	"testing"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/task"
)

// rottenDir has files whose last bytes have rotted on the device, and are sound in memory.
type rottenDir struct{ disk.Dir }

type rottenFile struct {
	disk.File
	evictedBytes int64
}

func (d rottenDir) Create(name string) (disk.File, error) {
	file, err := d.Dir.Create(name)
	return &rottenFile{File: file}, err
}

func (f *rottenFile) Evict(end int64) { f.evictedBytes = end - end%largestPageBytes }

func (f *rottenFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if count > 0 && offset+int64(count) <= f.evictedBytes {
		buffer[count-1]++
	}
	return count, err
}

func TestVerifyFindsRotBeneathCachedPages(t *testing.T) {
	engine := must(Open(task.System(), rottenDir{must(disk.Open(t.TempDir()))}, slog.New(slog.DiscardHandler)))
	id := ID{Slab: 7}
	frames := AppendChunk(nil, id.Salt(), 0, noise(100))
	if err := engine.Append(t.Context(), id, Addition{Frames: frames}); err != nil {
		t.Fatal(err)
	}
	err := engine.Verify(t.Context(), id, must(NewShape(int64(len(frames)), nil)), func(int64) error { return nil })
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
