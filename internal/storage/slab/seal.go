package slab

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// Seal ends a copy's appends, cuts it to its shape, frees its gaps and syncs
// it. A copy that lacks frames is ErrMissing or ErrDamaged, and takes no more appends either.
// Sealing again, with the same gaps or more, is harmless.
func (e *Engine) Seal(ctx context.Context, id ID, shape Shape) error {
	return e.handles.inTurn(ctx, id, func(h *handle) error {
		e.index.close(id)
		if err := e.covers(id, shape); err != nil {
			return err
		}
		if err := e.checkInterrupted(h, shape); err != nil {
			return err
		}
		if err := e.unpad(h); err != nil {
			return fmt.Errorf("cut off the padding: %w", err)
		}
		if err := h.open(e.dir.Open); err != nil {
			if errors.Is(err, ErrMissing) && shape.neededBytes() == 0 {
				return nil
			}
			return err
		}
		for _, gap := range shape.gaps {
			if err := h.file.Punch(gap.Offset, gap.Length); err != nil {
				return fmt.Errorf("free a gap: %w", fileError(err))
			}
		}
		// The length comes last, as it tells that the seal is complete.
		if len(shape.gaps) > 0 {
			if err := e.sync(h.file); err != nil {
				return err
			}
		}
		if err := h.file.Truncate(shape.length); err != nil {
			return fmt.Errorf("cut to length: %w", fileError(err))
		}
		if err := e.flush(h); err != nil {
			return err
		}
		return e.weigh(id)
	})
}

// covers checks that the directory has a copy long enough for a shape's frames.
func (e *Engine) covers(id ID, shape Shape) error {
	info, err := e.Stat(id)
	if err == nil && info.SizeBytes < shape.neededBytes() {
		return ErrMissing
	}
	return err
}

// checkInterrupted verifies a copy that was open when its store stopped. Its length proves
// nothing: a snapshot from the middle of an append may have a frame without the one before it.
func (e *Engine) checkInterrupted(h *handle, shape Shape) error {
	if held, _ := e.index.find(h.id); held.length != entry.Interrupted {
		return nil
	}
	if err := h.open(e.dir.Open); err != nil {
		return err
	}
	var buffer []byte
	return shape.Walk(h.id.Slab, func(block Span) (int, error) {
		buffer = slices.Grow(buffer[:0], int(block.Length))[:block.Length]
		if err := readFully(h.file, buffer, block.Offset); err != nil {
			return 0, err
		}
		return len(SoundPrefix(h.id.Salt(), block.Offset, buffer)), nil
	})
}
