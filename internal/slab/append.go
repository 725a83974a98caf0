package slab

import (
	"context"
	"errors"
	"io/fs"

	"fernhill.example/quarry/internal/disk"
)

// Durability says what an append's success promises.
type Durability int

const (
	// Synced promises that the copy survives a crash, up to the append's end.
	Synced Durability = iota
	// Deferred leaves that to a later append.
	Deferred
	// Shelved is Synced for a copy that is not expected to be read, and so leaves
	// the page cache to those that are.
	Shelved
)

// Append adds whole frames at the exact end of a copy; offset zero creates it.
// A copy takes appends until it is sealed or deleted, or the engine restarts.
func (e *Engine) Append(ctx context.Context, id ID, offset int64, frames []byte, durability Durability, room Room) error {
	if sound := len(SoundPrefix(id.Salt(), offset, frames)); sound < len(frames) {
		return damagedAt(id.Slab, offset+int64(sound))
	}
	return e.handles.inTurn(ctx, id, func(h *handle) error {
		if err := e.openForAppend(h, offset, room); err != nil {
			return err
		}
		if err := e.write(h, offset, frames); err != nil {
			return err
		}
		if room == Twice {
			e.ledger.book(id, int64(len(frames)))
		}
		if durability == Deferred {
			startWriting(h.file, offset, frames)
			return nil
		}
		err := e.flush(h)
		if cached, ok := h.file.(disk.Cached); ok && err == nil && durability == Shelved {
			cached.Evict(offset + int64(len(frames)))
		}
		return err
	})
}

func (e *Engine) openForAppend(h *handle, offset int64, room Room) error {
	if err := e.hasRoom(room); err != nil {
		return err
	}
	accepted, fresh := e.ledger.appendable(h.id, offset)
	if !accepted {
		return ErrClosed
	}
	if !fresh {
		return h.open(e.dir.Open)
	}
	if h.file != nil {
		return ErrClosed
	}
	err := h.open(e.dir.Create)
	if errors.Is(err, fs.ErrExist) {
		return ErrClosed
	}
	if err != nil {
		return writeError(err)
	}
	e.ledger.grow(h.id, 0)
	return nil
}

// write leaves the copy ending either after the frames or where it did before,
// or else closed.
func (e *Engine) write(h *handle, offset int64, frames []byte) error {
	h.dirty = true
	if _, err := h.file.WriteAt(frames, offset); err != nil {
		if h.file.Truncate(offset) != nil {
			e.ledger.close(h.id)
		}
		return writeError(err)
	}
	e.ledger.grow(h.id, offset+int64(len(frames)))
	return nil
}

func startWriting(file disk.File, offset int64, frames []byte) {
	if early, ok := file.(disk.EarlyWriter); ok && len(frames) > 0 {
		early.StartWriting(offset, int64(len(frames)))
	}
}
