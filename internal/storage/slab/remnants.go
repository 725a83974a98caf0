package slab

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// A deleted copy's bytes may stay in the directory under other names: in a spare, behind the frames of a copy that has reused that, and in a draft.

// DropRemnants durably removes the spares, and cuts the padding off the copies that have any.
func (e *Engine) DropRemnants(ctx context.Context) error {
	if _, err := e.dir.Space(); err != nil {
		return err // What is on a file system that is away will be back with it.
	}
	defer e.spares.suspend()()
	for id := range e.Copies() {
		if held, _ := e.index.find(id); held.unsealed() {
			if err := e.handles.inTurn(ctx, id, e.cutPadding); err != nil {
				return err
			}
		}
	}
	return errors.Join(e.spares.discardAll(), e.syncDirectory())
}

// cutPadding leaves a copy as open to appends as it was. The caller has the turn.
func (e *Engine) cutPadding(h *handle) error {
	info, err := e.dir.Stat(h.id.FileName())
	if err != nil {
		return fileError(unlessMissing(err))
	}
	held, _ := e.index.find(h.id)
	end := held.framesEnd(info.SizeBytes)
	if end == info.SizeBytes {
		return nil
	}
	if err := h.open(e.dir.Open); err != nil {
		return err
	}
	if err := e.freer.cut(h.file, info.SizeBytes, end); err != nil {
		return fileError(err)
	}
	h.fileBytes = end
	return e.sync(h.file)
}

// draftList knows which copies are being assembled.
type draftList struct {
	mu  sync.Mutex
	ids []ID
}

func (l *draftList) begin(id ID) (end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ids = append(l.ids, id)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		i := slices.Index(l.ids, id)
		l.ids = slices.Delete(l.ids, i, i+1)
	}
}

// Drafts returns the copies that are being assembled.
func (e *Engine) Drafts() []ID {
	e.assembling.mu.Lock()
	defer e.assembling.mu.Unlock()
	return slices.Clone(e.assembling.ids)
}
