package slab

import (
	"bytes"
	"context"
	"errors"
	"io/fs"

	"fernhill.example/quarry/internal/base/disk"
)

// Durability says what an append's success promises.
type Durability int

const (
	// Synced promises that the copy survives a crash, up to the append's end.
	Synced Durability = iota
	// Deferred leaves that to a later append.
	Deferred
	// SyncedUncached is Synced for a copy that is not expected to be read, and so leaves
	// the page cache to those that are.
	SyncedUncached
)

// Addition is whole frames for the end of a copy.
type Addition struct {
	Offset     int64
	Frames     []byte
	Durability Durability
	SpaceClass SpaceClass
	// ExpectedBytes guesses how long a new staging copy will get, to choose a file to reuse.
	ExpectedBytes int64
	// MayGetGaps keeps the file a byte longer than its frames until it is sealed. If an old disk
	// undoes the seal, the length then betrays that the gaps have to be punched out again.
	MayGetGaps bool
	// Repeat is set if the copy may end with these frames already.
	Repeat bool
	// GrowthBytes is how much more than staged Frames their repack may take.
	GrowthBytes int64
}

// Append adds frames at the exact end of a copy; offset zero creates it.
// A copy takes appends until it is sealed or deleted, or the engine restarts.
func (e *Engine) Append(ctx context.Context, id ID, add Addition) error {
	if sound := len(SoundPrefix(id.Salt(), add.Offset, add.Frames)); sound < len(add.Frames) {
		return damagedAt(id.Slab, add.Offset+int64(sound))
	}
	return e.handles.inTurn(ctx, id, func(h *handle) error {
		if add.Repeat && e.endsWith(h, add) {
			return e.persist(h, add.Offset, add.Frames, add.Durability)
		}
		if err := e.openForAppend(h, add); err != nil {
			return err
		}
		err := e.write(h, add.Offset, add.Frames)
		if held, _ := e.index.find(id); add.MayGetGaps && held.unsealed() {
			_, _ = h.file.WriteAt(zeros[:1], held.storedBytes) // Without it, the scrub punches again.
		}
		if err != nil {
			return err
		}
		if add.SpaceClass == SpaceStaged {
			e.index.reserve(id, int64(len(add.Frames))+add.GrowthBytes)
		}
		return e.persist(h, add.Offset, add.Frames, add.Durability)
	})
}

// endsWith reports whether an addition is the repeat of the last one that a growing copy has taken.
func (e *Engine) endsWith(h *handle, add Addition) bool {
	if endsThere, fresh := e.index.appendable(h.id, add.Offset+int64(len(add.Frames))); !endsThere || fresh || h.open(e.dir.Open) != nil {
		return false
	}
	stored := make([]byte, len(add.Frames))
	_, err := h.file.ReadAt(stored, add.Offset)
	return err == nil && bytes.Equal(stored, add.Frames)
}

// persist does what a durability promises for frames that were just written.
func (e *Engine) persist(h *handle, offset int64, frames []byte, durability Durability) error {
	if durability == Deferred {
		startWriting(h.file, offset, frames)
		return nil
	}
	err := e.flush(h)
	if cached, ok := h.file.(disk.Cached); ok && err == nil && durability == SyncedUncached {
		cached.Evict(offset + int64(len(frames)))
	}
	return err
}

func (e *Engine) openForAppend(h *handle, add Addition) (err error) {
	if err := e.hasRoom(add.SpaceClass); err != nil {
		return err
	}
	switch accepted, fresh := e.index.appendable(h.id, add.Offset); {
	case !accepted, fresh && h.file != nil:
		return ErrClosed
	case !fresh:
		return h.open(e.dir.Open)
	case add.SpaceClass == SpaceStaged:
		err = e.createPadded(h, add.ExpectedBytes)
	default:
		err = h.open(e.dir.Create)
	}
	if errors.Is(err, fs.ErrExist) {
		return ErrClosed
	}
	if err != nil {
		return writeError(err)
	}
	e.index.grow(h.id, 0)
	return nil
}

// write leaves the copy ending either after the frames or where it did before,
// or else closed.
func (e *Engine) write(h *handle, offset int64, frames []byte) error {
	h.dirty = true
	if _, err := h.file.WriteAt(frames, offset); err != nil {
		if h.file.Truncate(offset) != nil {
			e.index.close(h.id)
		}
		return writeError(err)
	}
	end := offset + int64(len(frames))
	h.pad(offset, end)
	e.index.grow(h.id, end)
	return nil
}

func startWriting(file disk.File, offset int64, frames []byte) {
	if early, ok := file.(disk.EarlyWriter); ok && len(frames) > 0 {
		early.StartWriting(offset, int64(len(frames)))
	}
}
