package slab

import (
	"bytes"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/task"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// watchedDir is a real directory that counts its open files and their reads.
type watchedDir struct {
	disk.Dir
	open, reads atomic.Int64
	syncError   error
	beforeRead  func()
}

type watchedFile struct {
	disk.File
	dir *watchedDir
}

func (d *watchedDir) Create(name string) (disk.File, error) { return d.watch(d.Dir.Create(name)) }
func (d *watchedDir) Open(name string) (disk.File, error)   { return d.watch(d.Dir.Open(name)) }

func (d *watchedDir) watch(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	d.open.Add(1)
	return watchedFile{File: file, dir: d}, nil
}

func (f watchedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.dir.reads.Add(1); f.dir.beforeRead != nil {
		f.dir.beforeRead()
	}
	return f.File.ReadAt(buffer, offset)
}

func (f watchedFile) Sync() error { return errors.Join(f.File.Sync(), f.dir.syncError) }

func (f watchedFile) Close() error {
	f.dir.open.Add(-1)
	return f.File.Close()
}

// closeIdle leaves open only the files that are in use, or were leaked.
func closeIdle(c *handleCache) {
	c.capacity = 0
	for h := c.evict(); h != nil; h = c.evict() {
		c.closeFile(h)
	}
}

func openWatched(t testing.TB) (*Engine, *watchedDir) {
	dir := &watchedDir{Dir: must(disk.Open(t.TempDir()))}
	engine := must(Open(task.System(), dir, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() {
		if closeIdle(engine.handles); dir.open.Load() != 0 {
			t.Errorf("%d files were left open", dir.open.Load())
		}
	})
	return engine, dir
}

func TestAdjacentSpansAreOneRead(t *testing.T) {
	engine, dir := openWatched(t)
	id, frames, got := ID{Slab: 7}, AppendChunk(nil, 7, 0, noise(100)), make([]byte, 35)
	err := errors.Join(
		engine.Append(t.Context(), id, Addition{Offset: 0, Frames: frames, Durability: Deferred}),
		engine.Read(t.Context(), id, []Span{{50, 10}, {60, 20}, {0, 2}, {2, 3}}, got))
	if err != nil || !bytes.Equal(got, append(frames[50:80:80], frames[:5]...)) || dir.reads.Load() != 2 {
		t.Errorf("got %x in %d reads; error %v", got, dir.reads.Load(), err)
	}
}

func TestOpenFilesAreBoundedAndCopiesGrowRegardless(t *testing.T) {
	engine, dir := openWatched(t)
	engine.handles.capacity = 3
	for _, offset := range []int64{0, StoredLength(1)} {
		for slabID := range uint64(10) {
			err := engine.Append(t.Context(), ID{Slab: slabID}, Addition{Offset: offset, Frames: AppendChunk(nil, slabID, offset, noise(1)), Durability: Deferred})
			if err != nil || dir.open.Load() > 3 {
				t.Fatalf("%d files are open; error %v", dir.open.Load(), err)
			}
		}
	}
}

func TestWriteErrorIsNotLostWithAnEvictedFile(t *testing.T) {
	engine, dir := openWatched(t)
	engine.handles.capacity = 0
	dir.syncError = syscall.EIO
	if err := engine.Append(t.Context(), ID{Slab: 7}, Addition{Offset: 0, Frames: AppendChunk(nil, 7, 0, noise(1)), Durability: Deferred}); err != nil {
		t.Fatal(err)
	}
	dir.syncError = nil
	if err := engine.Append(t.Context(), ID{Slab: 7}, Addition{Offset: StoredLength(1), Frames: nil, Durability: Synced}); !errors.Is(err, ErrFailed) {
		t.Errorf("the sync after a lost write gave %v", err)
	}
}

func TestReadersSeeRightBytesOrNoneWhileCopiesComeAndGo(t *testing.T) {
	const copies, chunks, chunkBytes = 30, 4, 1000
	engine, _ := openWatched(t)
	engine.handles.capacity = 1
	stored := StoredLength(chunkBytes)
	chunkAt := func(id ID, offset int64) []byte { return AppendChunk(nil, id.Slab, offset, noise(chunkBytes)) }
	var everyone sync.WaitGroup
	for slabID := range uint64(copies) {
		id, shape := ID{Slab: slabID}, must(NewShape(chunks*stored, nil))
		var acknowledged atomic.Int64
		var deleting atomic.Bool
		everyone.Go(func() {
			var err error
			for offset := int64(0); offset < shape.length; offset += stored {
				err = errors.Join(err, engine.Append(t.Context(), id, Addition{Offset: offset, Frames: chunkAt(id, offset), Durability: Synced}))
				acknowledged.Store(offset + stored)
			}
			err = errors.Join(err, engine.Seal(t.Context(), id, shape),
				engine.Assemble(t.Context(), id, shape, func(block Span) ([]byte, error) { return chunkAt(id, block.Offset), nil }))
			deleting.Store(true)
			if err := errors.Join(err, engine.Delete(t.Context(), []ID{id})); err != nil {
				t.Error(err)
			}
		})
		everyone.Go(func() {
			for got := make([]byte, stored); !deleting.Load(); runtime.Gosched() {
				end := acknowledged.Load()
				offset := max(end-stored, 0)
				err := engine.Read(t.Context(), id, []Span{{offset, stored}}, got)
				excused := errors.Is(err, ErrMissing) && (end == 0 || deleting.Load())
				if !excused && (err != nil || !bytes.Equal(got, chunkAt(id, offset))) {
					t.Errorf("wrong bytes at %d of slab %d; error %v", offset, id.Slab, err)
				}
			}
		})
	}
	everyone.Wait()
	if usage := engine.Usage(); usage.Copies != 0 || usage.StoredBytes != 0 || len(engine.handles.byID) != 0 {
		t.Errorf("%+v and %d handles are left", usage, len(engine.handles.byID))
	}
}

func TestReaderOfADeletedCopyGetsNoBytesOfTheNextInItsFile(t *testing.T) {
	engine, dir := openWatched(t)
	stage := func(slabID uint64) error {
		frames := AppendChunk(nil, slabID, 0, noise(100))
		return engine.Append(t.Context(), ID{Slab: slabID}, Addition{Frames: frames, SpaceClass: SpaceStaged, ExpectedBytes: int64(len(frames))})
	}
	err := stage(7)
	dir.beforeRead = func() { err = errors.Join(err, engine.Delete(t.Context(), []ID{{Slab: 7}}), stage(8)) }
	if readErr := engine.Read(t.Context(), ID{Slab: 7}, []Span{{0, 100}}, make([]byte, 100)); err != nil || !errors.Is(readErr, ErrMissing) {
		t.Errorf("the read gave %v, and the other calls %v", readErr, err)
	}
}

func BenchmarkSyncedAppend(b *testing.B) {
	engine, _ := openWatched(b)
	payload := noise(4 << 10)
	var frames []byte
	for offset := int64(0); b.Loop(); offset += int64(len(frames)) {
		frames = AppendChunk(frames[:0], 7, offset, payload)
		if err := engine.Append(b.Context(), ID{Slab: 7}, Addition{Offset: offset, Frames: frames, Durability: Synced}); err != nil {
			b.Fatal(err)
		}
	}
}
