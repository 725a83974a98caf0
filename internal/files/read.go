package files

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/codec"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/keyring"
	"fernhill.example/quarry/internal/task"
)

const (
	// A read goes through its range in windows, fetching a few ahead of its client.
	windowBytes  = 1 << 20
	windowsAhead = 4
	// Those are borrowed. A read's own memory is one small window, with which it goes on
	// when its client is slow or stalled readers have all the rest.
	ownWindowBytes = windowBytes / 4
	// extentBytes is about what a layout takes in memory for each extent beyond the first few.
	extentBytes, fewExtents = 192, 16
	// startsOver is how often a read begins again whose version was reclaimed under it.
	startsOver = 3
)

// windowBuffers spares long reads the cost of clearing fresh memory.
var windowBuffers = sync.Pool{New: func() any { return new([windowBytes]byte) }}

// Reader reads one version of a file, whatever becomes of the file meanwhile. It
// must be closed.
type Reader struct {
	Info *catalog.Info
	// Range is what will be read. It is empty if the one asked for lies past the end.
	Range Range

	service  *Service
	version  *version
	ctx      context.Context
	cancel   context.CancelFunc
	reserved int64

	nextPage func() (*catalog.Answer, error)
	// extents and offset are where the next window begins.
	extents []*entry.Extent
	offset  int64
	windows []window
	// borrowed counts the windows that are not yet given back; ownInUse is for the other one.
	borrowed int64
	ownInUse bool
	slow     bool
}

// window is a part of a read on its way to the client.
type window struct {
	*task.Future[[]byte]
	borrowed bool
}

// Open starts a read. When it returns, the first bytes are at hand.
func (s *Service) Open(ctx context.Context, name string, part Range) (*Reader, error) {
	if err := s.checkName(ctx, name); err != nil {
		return nil, err
	}
	return s.open(ctx, &catalog.Target{Name: name}, part, s.ask)
}

func (s *Service) open(ctx context.Context, target *catalog.Target, part Range, ask asker) (*Reader, error) {
	for attempt := 0; ; attempt++ {
		v, err := s.find(ctx, &catalog.Look{Target: target, Limit: catalog.MaxPage, From: part.From, To: part.To}, ask)
		if err != nil {
			return nil, err
		}
		r := &Reader{Info: v.first.Result.Info, service: s, version: v, nextPage: v.pages(), offset: v.first.From}
		r.Range = Range{v.first.From, max(v.first.To, v.first.From)}
		r.ctx, r.cancel = context.WithCancel(ctx)
		if err = r.start(); err == nil {
			return r, nil
		}
		r.Close()
		if !errors.Is(err, chunks.ErrGone) || attempt == startsOver {
			return nil, err
		}
	}
}

func (r *Reader) start() error {
	s, reserved := r.service, min(r.Range.To-r.Range.From, ownWindowBytes)
	if extents := r.version.first.Extents; len(extents) > 0 && extents[0].Chunk.Compression != nil {
		reserved = max(reserved, min(extents[0].Chunk.Length, codec.MaxStoredBlockBytes)) // Even one byte takes its block.
	}
	reserved += int64(max(len(r.version.first.Extents)-fewExtents, 0)) * extentBytes
	if err := s.readMemory.take(r.ctx, s.rt, reserved); err != nil {
		return err
	}
	r.reserved = reserved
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
		if err != nil {
			return written, err
		}
		r.windows = r.windows[1:]
		if err := r.fetchAhead(); err != nil {
			return written, err
		}
		if err := keyring.From(r.ctx).Check(r.ctx); err != nil {
			return written, err
		}
		began := r.service.rt.Elapsed()
		count, err := w.Write(data)
		if written += int64(count); err != nil {
			return written, err
		}
		r.slow = r.service.rt.Elapsed()-began > slowClient
		r.release(next, data)
		if err := r.fetchAhead(); err != nil {
			return written, err
		}
	}
	return written, nil
}

// release gives the memory of a window back that the client has taken.
func (r *Reader) release(w window, data []byte) {
	if cap(data) == windowBytes {
		windowBuffers.Put((*[windowBytes]byte)(data[:windowBytes]))
	}
	if w.borrowed {
		r.borrowed--
		r.service.readAheadMemory.give(windowBytes)
	} else {
		r.ownInUse = false
	}
}

// reserve finds memory for the next window, and returns its length or zero.
func (r *Reader) reserve() int64 {
	switch {
	case r.Range.To-r.offset > ownWindowBytes && !r.slow && r.service.readAheadMemory.tryTake(windowBytes):
		r.borrowed++
		return windowBytes
	case !r.ownInUse:
		r.ownInUse = true
		return ownWindowBytes
	}
	return 0
}

// Close ends the read, and lets its version's slabs go.
func (r *Reader) Close() {
	r.cancel()
	r.version.close()
	r.service.readMemory.give(r.reserved)
	r.service.readAheadMemory.give(r.borrowed * windowBytes)
}

func (r *Reader) fetchAhead() error {
	for len(r.windows) < windowsAhead && r.offset < r.Range.To {
		s, first := r.service, r.offset == r.Range.From
		length := r.reserve()
		if length == 0 {
			break
		}
		data, parts, err := r.nextWindow(length)
		if err != nil {
			return err
		}
		var wait time.Duration
		if !first {
			wait = s.rightOfWay.book(s.rt.Elapsed(), len(data))
		}
		r.windows = append(r.windows, window{borrowed: length == windowBytes, Future: task.Start(s.rt, func() ([]byte, error) {
			if wait > 0 && !task.Sleep(r.ctx, s.rt, wait) {
				return nil, r.ctx.Err()
			}
			return data, s.chunks.Read(r.ctx, parts)
		})})
	}
	return nil
}

// nextWindow returns a buffer whose holes are zeros, and the parts that fill the rest.
func (r *Reader) nextWindow(length int64) (data []byte, parts []chunks.Part, err error) {
	from, to := r.offset, min(r.offset+length, r.Range.To)
	if to-from > ownWindowBytes {
		data = windowBuffers.Get().(*[windowBytes]byte)[:to-from]
	} else {
		data = make([]byte, to-from)
	}
	for r.offset < to && len(parts) < catalog.MaxPage {
		if len(r.extents) == 0 {
			page, err := r.nextPage()
			if err != nil {
				return nil, nil, err
			}
			r.extents = page.GetExtents()
		}
		if len(r.extents) == 0 || r.extents[0].Offset >= to {
			clear(data[r.offset-from:])
			r.offset = to
			break
		}
		if to < min(r.extents[0].End(), r.Range.To) {
			if border := r.extents[0].BlockStart(to); border > from && border < to {
				to = border
				continue
			}
		}
		x := r.extents[0].Clip(r.offset, to)
		clear(data[r.offset-from : x.Offset-from])
		parts = append(parts, chunks.Part{Extent: x, Into: data[x.Offset-from : x.End()-from]})
		if r.offset = x.End(); r.offset == r.extents[0].End() {
			r.extents = r.extents[1:]
		}
	}
	return data[:r.offset-from], parts, nil
}
