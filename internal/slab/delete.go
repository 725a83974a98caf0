package slab

import (
	"context"
	"errors"
	"io/fs"

	"fernhill.example/quarry/internal/disk"
	"fernhill.example/quarry/internal/task"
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
	if info.AllocatedBytes > freeStepBytes {
		file, _ = e.dir.Open(name) // Without it, the blocks are simply freed at once.
	}
	err := e.dir.Remove(name)
	if file != nil && (err != nil || !e.unlinked.Add(unlinkedFile{file, info.SizeBytes}, 1)) {
		_ = file.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	e.ledger.forget(h.id)
	e.handles.retire(h)
	return nil
}

// Freeing a whole slab at once, with its discards, can stop a disk's fsyncs for a
// tenth of a second. So a large copy loses its name at once and its blocks in steps.
const freeStepBytes = 4 << 20

var unlinkedLimits = task.BatchLimits{Workers: 1, BatchWeight: 1, QueueWeight: 64}

// unlinkedFile is a deleted copy that is still open.
type unlinkedFile struct {
	disk.File
	size int64
}

func newFreer(rt task.Runtime) *task.Batcher[unlinkedFile] {
	return task.NewBatcher(rt, unlinkedLimits, func(_ int, files []unlinkedFile) {
		for _, file := range files {
			for size := file.size - freeStepBytes; size > 0; size -= freeStepBytes {
				began := rt.Elapsed()
				if file.Truncate(size) != nil {
					break
				}
				task.Sleep(context.Background(), rt, 2*(rt.Elapsed()-began))
			}
			_ = file.Close()
		}
	})
}
