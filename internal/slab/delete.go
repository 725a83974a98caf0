package slab

import (
	"context"
	"errors"
	"io/fs"
)

// Delete durably removes copies, whether or not they are there. While the file
// system frees one copy's blocks, no other copy waits for the engine.
func (e *Engine) Delete(ctx context.Context, ids []ID) error {
	if err := e.inService(); err != nil {
		return err
	}
	for _, id := range ids {
		if err := e.handles.inTurn(ctx, id, e.remove); err != nil {
			return err
		}
	}
	return e.syncDirectory()
}

func (e *Engine) remove(h *handle) error {
	e.ledger.close(h.id)
	if err := e.dir.Remove(h.id.FileName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	e.ledger.forget(h.id)
	e.handles.retire(h)
	return nil
}
