package slab

import (
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/disk"
)

// Supply returns the verified frames, at least one, with which a block begins.
type Supply func(block Span) ([]byte, error)

// Assemble makes a sealed copy out of what supply returns. The copy appears
// whole and durable or not at all, in place of any other by that id.
func (e *Engine) Assemble(ctx context.Context, id ID, shape Shape, supply Supply) error {
	if err := e.hasRoom(SpaceNormal); err != nil {
		return err
	}
	defer e.assembling.begin(id)()
	draft := fmt.Sprintf("%s.%d%s", id.FileName(), e.drafts.Add(1), draftSuffix)
	file, err := e.dir.Create(draft)
	if err != nil {
		return writeError(err)
	}
	err = errors.Join(e.fill(file, id, shape, supply), file.Close())
	if err == nil {
		err = e.handles.inTurn(ctx, id, func(h *handle) error { return e.install(h, draft) })
	}
	if err != nil {
		_ = e.dir.Remove(draft) // Failing this, the next start removes it.
		return writeError(err)
	}
	return e.syncDirectory()
}

func (e *Engine) fill(file disk.File, id ID, shape Shape, supply Supply) error {
	err := shape.Walk(id.Slab, func(block Span) (int, error) {
		if err := e.hasRoom(SpaceNormal); err != nil {
			return 0, err
		}
		frames, err := supply(block)
		if err != nil {
			return 0, err
		}
		if _, err := file.WriteAt(frames, block.Offset); err != nil {
			return 0, err
		}
		startWriting(file, block.Offset, frames)
		return len(frames), nil
	})
	if err != nil {
		return err
	}
	if err := file.Truncate(shape.length); err != nil {
		return err
	}
	return e.sync(file)
}

func (e *Engine) install(h *handle, draft string) error {
	e.index.close(h.id)
	if err := e.unpad(h); err != nil {
		return err
	}
	if err := e.dir.Rename(draft, h.id.FileName()); err != nil {
		return err
	}
	defer e.handles.retire(h)
	return e.weigh(h.id)
}
