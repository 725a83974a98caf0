package slab

import (
	"context"
	"errors"
	"io/fs"

	"fernhill.example/quarry/internal/disk"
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
	name := h.id.FileName()
	info, _ := e.dir.Stat(name)
	var file disk.File
	if info.AllocatedBytes > freedAtOnceBytes {
		file, _ = e.dir.Open(name) // Without it, the blocks are simply freed at once.
	}
	err := e.dir.Remove(name)
	if file != nil && (err != nil || !e.freer.add(unlinkedFile{file, info.SizeBytes})) {
		_ = file.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	e.ledger.forget(h.id)
	e.handles.retire(h)
	return nil
}
