package slab

import (
	"context"
	"errors"
	"fmt"
)

// Seal ends a copy's appends, cuts it to its shape, frees its gaps and syncs
// it. A copy that lacks frames is ErrMissing, and takes no more appends either.
// Sealing again, with the same gaps or more, is harmless.
func (e *Engine) Seal(ctx context.Context, id ID, shape Shape) error {
	return e.handles.inTurn(ctx, id, func(h *handle) error {
		e.index.close(id)
		if err := e.covers(id, shape); err != nil {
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
		if err := h.file.Truncate(shape.length); err != nil {
			return fmt.Errorf("cut to length: %w", fileError(err))
		}
		for _, gap := range shape.gaps {
			if err := h.file.Punch(gap.Offset, gap.Length); err != nil {
				return fmt.Errorf("free a gap: %w", fileError(err))
			}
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
