package slab

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
)

// Delete durably removes copies, whether or not they are there. While the file
// system frees one copy's blocks, no other copy waits for the engine.
// A file that cannot be removed does not save the others.
func (e *Engine) Delete(ctx context.Context, ids []ID) error {
	if err := e.inService(); err != nil {
		return err
	}
	if _, err := e.dir.Space(); errors.Is(err, fs.ErrNotExist) {
		return err // The copies only seem to be gone, and will be back with their file system.
	}
	var failure error
	for _, id := range ids {
		err := e.handles.inTurn(ctx, id, e.remove)
		if failure = cmp.Or(failure, err); err != nil && ctx.Err() != nil {
			return err
		}
	}
	return cmp.Or(e.syncDirectory(), failure)
}

func (e *Engine) remove(h *handle) error {
	e.index.close(h.id)
	h.deleted.Store(true)
	if !e.spare(h.id) {
		if err := e.freer.remove(h.id.FileName()); unlessMissing(err) != nil {
			h.deleted.Store(false)
			return err
		}
	}
	e.index.forget(h.id)
	defer e.handles.retire(h)
	return unlessMissing(e.dir.Remove(h.id.markerName()))
}

// spare keeps a staging copy's file for reuse if the disk has plenty of room, and
// reports whether it did.
func (e *Engine) spare(id ID) bool {
	if !e.index.staged(id) || e.Usage().RoomBytes < 2*mostSpareBytes {
		return false
	}
	info, err := e.dir.Stat(id.FileName())
	return err == nil && e.spares.keep(id.FileName(), info.SizeBytes)
}
