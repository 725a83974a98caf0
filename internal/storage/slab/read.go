package slab

import (
	"context"
	"errors"
	"fmt"
	"io"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
)

// Read fills dst, which is as long as the spans together, with their bytes.
// Its caller verifies them. It does not wait for an append in progress.
func (e *Engine) Read(ctx context.Context, id ID, spans []Span, dst []byte) error {
	return e.withFile(ctx, id, func(file disk.File) error {
		held, _ := e.index.find(id)
		for len(spans) > 0 {
			run := spans[0]
			for spans = spans[1:]; len(spans) > 0 && spans[0].Offset == run.End(); spans = spans[1:] {
				run.Length += spans[0].Length
			}
			beyond := run.Length > 0 && held.framesEnd(run.End()) < run.End()
			if beyond && held.length != entry.Interrupted {
				return ErrMissing
			}
			if err := readFully(file, dst[:run.Length], run.Offset); err != nil {
				return err
			}
			// After a restart, what was taken for padding may be frames behind long damage.
			if beyond && run.Offset+int64(len(SoundPrefix(id.Salt(), run.Offset, dst[:run.Length]))) <= max(run.Offset, held.storedBytes) {
				return ErrMissing
			}
			dst = dst[run.Length:]
		}
		return nil
	})
}

// largestPageBytes is the size of a page of memory on any machine, at most.
const largestPageBytes = 64 << 10

// Verify checks every frame of a copy as the device has it. It calls pace before it reads a block,
// and gives up if that fails.
func (e *Engine) Verify(ctx context.Context, id ID, shape Shape, pace func(bytes int64) error) error {
	if err := e.covers(id, shape); err != nil {
		return err
	}
	_ = e.withFile(ctx, id, func(file disk.File) error { // The reads report a file that cannot be opened.
		if cached, ok := file.(disk.Cached); ok {
			cached.Evict(shape.length + largestPageBytes)
		}
		return nil
	})
	var buffer []byte
	return shape.Walk(id.Slab, func(block Span) (int, error) {
		if err := pace(block.Length); err != nil {
			return 0, err
		}
		if int64(len(buffer)) < block.Length {
			buffer = make([]byte, block.Length)
		}
		e.readsBegun.Add(1)
		defer e.readsEnded.Add(1)
		if err := e.Read(ctx, id, []Span{block}, buffer[:block.Length]); err != nil {
			return 0, err
		}
		return len(SoundPrefix(id.Salt(), block.Offset, buffer[:block.Length])), nil
	})
}

// withFile takes the copy's turn only if the file has to be opened.
func (e *Engine) withFile(ctx context.Context, id ID, use func(disk.File) error) error {
	if err := e.inService(); err != nil {
		return err
	}
	h := e.handles.acquire(id)
	defer e.handles.release(h)
	if !h.opened.Load() || h.replaced() {
		var current *handle
		if err := e.handles.inTurn(ctx, id, func(h *handle) error {
			current = h
			return h.open(e.dir.Open)
		}); err != nil {
			return err
		}
		if current != h { // Another file has taken the name, under a new handle.
			return e.withFile(ctx, id, use)
		}
	}
	err := use(h.file)
	if h.deleted.Load() { // Another copy may have been writing to the file.
		return ErrMissing
	}
	return err
}

func readFully(file disk.File, dst []byte, offset int64) error {
	count, err := file.ReadAt(dst, offset)
	switch {
	case count == len(dst):
		return nil
	case errors.Is(err, io.EOF):
		return ErrMissing
	default:
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
}
