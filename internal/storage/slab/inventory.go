package slab

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"slices"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
)

// Info describes a copy as the directory has it. The size leaves out any padding.
type Info struct {
	ID      ID
	Present bool
	// Growing is set from its first append until it is sealed. A restart clears it,
	// unless the copy's file is padded.
	Growing bool
	// Uninterrupted says that a growing copy has all that it ever acknowledged: its file has not been cut, and the
	// store has not restarted since the first append, so the disk cannot have been swapped for an old one.
	Uninterrupted bool
	// Unbegun says that the store has known no such copy since it started, and would take its first append.
	Unbegun bool
	// obscured says that it is absent only because of an error.
	obscured bool
	disk.Info
}

// Stat asks the directory about a copy. One whose file it cannot describe is absent.
func (e *Engine) Stat(id ID) (Info, error) {
	if err := e.inService(); err != nil {
		return Info{}, err
	}
	unbegun := e.index.unbegun(id)
	info, err := e.dir.Stat(id.FileName())
	if err != nil && !disk.IsShortage(err) {
		return Info{ID: id, Unbegun: unbegun, obscured: !errors.Is(err, fs.ErrNotExist)}, nil
	}
	held, _ := e.index.find(id)
	info.SizeBytes = held.framesEnd(info.SizeBytes)
	uninterrupted := held.length == entry.Growing && info.SizeBytes == held.storedBytes
	return Info{ID: id, Present: err == nil, Growing: held.unsealed(), Uninterrupted: uninterrupted, Unbegun: unbegun, Info: info}, err
}

// List describes up to limit copies in order of id, from the first or, given
// one, from after that id.
func (e *Engine) List(after *ID, limit int) (copies []Info, err error) {
	var first ID
	if after != nil {
		first = *after
	}
	for id := range e.index.from(first) {
		if len(copies) == limit {
			break
		}
		info, err := e.Stat(id)
		if err != nil {
			return nil, err
		}
		if info.Present && (after == nil || id != first) {
			copies = append(copies, info)
		}
	}
	return copies, e.inService()
}

// Find describes all copies of some slabs, without a call to the disk.
func (e *Engine) Find(slabs []uint64) (copies []Info, err error) {
	for _, slab := range slabs {
		for id := range e.index.from(ID{Slab: slab}) {
			if id.Slab != slab {
				break
			}
			held, known := e.index.find(id)
			info := Info{ID: id, Present: known, Growing: held.unsealed()}
			info.SizeBytes = max(held.length, held.storedBytes)
			copies = append(copies, info)
		}
	}
	return copies, e.inService()
}

// MayHide reports whether Find leaves out a file of these slabs because the disk could not describe it.
func (e *Engine) MayHide(slabs []uint64) bool {
	return slices.ContainsFunc(e.index.allObscured(), func(id ID) bool { return slices.Contains(slabs, id.Slab) })
}

// Copies yields the ids of all copies, without a call to the disk.
func (e *Engine) Copies() iter.Seq[ID] { return e.index.from(ID{}) }

// CopiesFrom is Copies from an id on.
func (e *Engine) CopiesFrom(first ID) iter.Seq[ID] { return e.index.from(first) }

// Has reports whether a copy is among the Copies.
func (e *Engine) Has(id ID) bool {
	_, known := e.index.find(id)
	return known
}

// Homes returns the shards that are home to some of the copies.
func (e *Engine) Homes() []uint32 { return e.index.homes() }

// InventoryDigest sums up one shard's copies, without a call to the disk.
func (e *Engine) InventoryDigest(home uint32) (entry.InventoryDigest, error) {
	return e.index.inventoryDigest(home), e.inService()
}

// Recount brings the index into line with the directory, in case files were added,
// cut or removed behind the engine's back. It calls pace before it looks at each.
func (e *Engine) Recount(ctx context.Context, pace func() error) error {
	known := slices.AppendSeq(e.index.allObscured(), e.Copies())
	names, err := e.dir.List()
	if err != nil {
		return err
	}
	for _, id := range known {
		if _, listed := slices.BinarySearch(names, id.FileName()); !listed {
			if err := e.recount(ctx, id); err != nil {
				return err
			}
		}
	}
	for _, name := range names {
		if id, ok := parseFileName(name); ok {
			if err := cmp.Or(pace(), e.recount(ctx, id)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *Engine) recount(ctx context.Context, id ID) error {
	return e.handles.inTurn(ctx, id, func(h *handle) error {
		info, err := e.Stat(id)
		if err == nil && !info.Present {
			e.index.setObscured(id, info.obscured)
		}
		held, known := e.index.find(id)
		if err != nil || known == info.Present && (info.Growing || held.length == info.SizeBytes) {
			return err
		}
		e.index.close(id)
		defer e.handles.retire(h)
		if !info.Present {
			e.index.forget(id)
			return nil
		}
		if _, err := e.dir.Stat(id.markerName()); err == nil && !known {
			return e.measure(id)
		}
		return e.weigh(id)
	})
}

// weigh records a copy that takes no appends, and how much of the disk it takes.
func (e *Engine) weigh(id ID) error {
	info, err := e.dir.Stat(id.FileName())
	if err == nil {
		e.index.record(indexedCopy{id, info.SizeBytes, min(info.SizeBytes, info.AllocatedBytes)})
	} else if !errors.Is(err, fs.ErrNotExist) && !disk.IsShortage(err) {
		e.index.setObscured(id, true)
		e.index.forget(id)
	}
	return err
}
