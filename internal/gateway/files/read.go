package files

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/codec"
)

const (
	// A read goes through its range in windows, fetching a few ahead of its client.
	// The one that the client is taking counts among them.
	windowBytes  = 1 << 20
	windowsAhead = 4
	// Those windows are borrowed from memory that all reads share. A read also owns one small
	// window, with which it goes on when its client is slow or the shared memory is used up.
	ownWindowBytes = windowBytes / 4
	// maxRestarts is how often a read begins again because its version was reclaimed meanwhile.
	maxRestarts = 3
)

// fetcher opens Readers, and holds what they share to fetch their bytes from the stores.
type fetcher struct {
	rt       task.Runtime
	finder   *finder
	chunks   *chunks.Client
	buffers  *rpc.BufferPool
	throttle *readThrottle
	// fetches and shortFetches count the windows that are being fetched. No read depends on readAheadMemory.
	fetches, shortFetches, readAheadMemory *flow.Limit
}

// Reader reads one version of a file, whatever becomes of the file meanwhile. It
// must be closed.
type Reader struct {
	Info *catalog.Info
	// Range is what will be read. It is empty if the one asked for lies past the end.
	Range Range

	fetcher *fetcher
	version *version
	ctx     context.Context
	cancel  context.CancelFunc

	nextPage func() (*catalog.Answer, error)
	// extents and offset are where the next window begins.
	extents []*entry.Extent
	offset  int64
	windows []window
	// borrowed is for the windows that are not yet given back; ownInUse is for the other one.
	borrowed flow.Claim
	ownInUse bool
	slow     bool
	unpinning
	// stopRenewals is set by NoteServed, which a copy calls while another goroutine reads.
	stopRenewals atomic.Pointer[func()]
}

// Open starts a read. When it returns, the first bytes are at hand.
func (s *Service) Open(ctx context.Context, name string, part Selection) (*Reader, error) {
	if err := s.checkName(ctx, name); err != nil {
		return nil, err
	}
	return s.fetcher.open(ctx, &catalog.Target{Name: name}, part, s.finder.ask)
}

// find returns a reader that has fetched nothing yet.
func (f *fetcher) find(ctx context.Context, target *catalog.Target, part Selection, ask asker) (*Reader, error) {
	v, located, err := f.locate(ctx, target, part, ask)
	if err != nil {
		return nil, err
	}
	r := &Reader{Info: v.first.Result.Info, Range: located, fetcher: f, version: v, nextPage: v.pages(), offset: located.From}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.borrowed = f.readAheadMemory.Claim(flowKeyOf(ctx))
	return r, nil
}

func (f *fetcher) open(ctx context.Context, target *catalog.Target, part Selection, ask asker) (*Reader, error) {
	return restarting(func() (*Reader, error) {
		r, err := f.find(ctx, target, part, ask)
		if err != nil {
			return nil, err
		}
		if err := r.start(); err != nil {
			r.Close()
			return nil, err
		}
		r.dueAt = f.rt.Elapsed() + unpinPause
		return r, nil
	})
}

// restarting begins a read again if its version was reclaimed before it had anything to send.
func restarting[T any](begin func() (T, error)) (T, error) {
	for attempt := 0; ; attempt++ {
		if begun, err := begin(); !errors.Is(err, chunks.ErrGone) || attempt == maxRestarts {
			return begun, err
		}
	}
}

func (r *Reader) start() error {
	reserved := min(r.Range.To-r.Range.From, ownWindowBytes)
	if extents := r.version.first.Extents; len(extents) > 0 && extents[0].Chunk.Compression != nil {
		reserved = max(reserved, min(extents[0].Chunk.Length, codec.MaxStoredBlockBytes)) // Even one byte takes its block.
	}
	if err := r.version.memory.Grow(r.ctx, reserved); err != nil {
		return err
	}
	if err := r.fetchAhead(); err != nil || len(r.windows) == 0 {
		return err
	}
	_, err := r.windows[0].Result()
	return err
}

// WriteTo writes the whole range, or fails.
func (r *Reader) WriteTo(w io.Writer) (written int64, err error) {
	for len(r.windows) > 0 {
		next := r.windows[0]
		data, err := next.Result()
		if err == nil {
			err = r.fillFromCopy(data, r.Range.From+written)
		}
		if err != nil {
			return written, err
		}
		r.windows = r.windows[1:]
		if err := keyring.From(r.ctx).Check(r.ctx); err != nil {
			return written, err
		}
		sender.NoteReading(r.ctx) // A copy or a checksum is a write that reads.
		began := r.fetcher.rt.Elapsed()
		count, err := r.writeUnpinning(w, data)
		if written += int64(count); err != nil {
			return written, err
		}
		r.slow = r.fetcher.rt.Elapsed()-began > slowClient
		r.release(next)
		if err := r.fetchAhead(); err != nil {
			return written, err
		}
	}
	return written, nil
}

// Close ends the read, and lets its version's slabs go.
func (r *Reader) Close() {
	if stop := r.stopRenewals.Load(); stop != nil {
		(*stop)()
	}
	r.cancel()
	r.version.close()
	r.dropStandIns()
	r.borrowed.Release()
}
