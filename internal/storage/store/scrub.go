package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/slab"
)

const (
	// MostDamagedCopies bounds those that one answer names. The rest follow when these are repaired.
	MostDamagedCopies = 1024
	// While a hard disk takes part in a repair, its scrub waits so long before each block.
	scrubRest = time.Second
)

// damagedCopies are those that the scrub has found. A store commits nothing, so it names them to each shard that compares inventories with it.
type damagedCopies struct {
	mu     sync.Mutex
	byHome map[uint32]map[slab.ID]bool
}

func (d *damagedCopies) add(id slab.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byHome == nil {
		d.byHome = map[uint32]map[slab.ID]bool{}
	}
	home := entry.ShardOf(id.Slab)
	if d.byHome[home] == nil {
		d.byHome[home] = map[slab.ID]bool{}
	}
	d.byHome[home][id] = true
}

func (d *damagedCopies) remove(id slab.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.byHome[entry.ShardOf(id.Slab)], id)
}

// of also forgets the copies that have been deleted.
func (d *damagedCopies) of(home uint32, exists func(slab.ID) bool) (copies []*CopyID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.byHome[home], func(id slab.ID, _ bool) bool { return !exists(id) })
	for id := range d.byHome[home] {
		copies = append(copies, &CopyID{Slab: id.Slab, Copy: id.Copy})
	}
	slices.SortFunc(copies, func(a, b *CopyID) int { return cmp.Or(cmp.Compare(a.Slab, b.Slab), cmp.Compare(a.Copy, b.Copy)) })
	return copies[max(len(copies)-MostDamagedCopies, 0):]
}

// IsDamaged reports whether the scrub has found a copy damaged, and that is still here.
func (i localInventory) IsDamaged(id slab.ID) bool {
	d := &i.server.damaged
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byHome[entry.ShardOf(id.Slab)][id] && i.Has(id)
}

// Scrub returns an error only if it cannot tell whether the copy is sound.
func (i localInventory) Scrub(ctx context.Context, timeline uint64, request *ShapeRequest, pace func(bytes int64)) error {
	s := i.server
	id, shape, err := parseShaped(request.Id, request.Shape)
	if err != nil {
		return err
	}
	err = s.verify(ctx, request, func(bytes int64) error {
		if last := time.Duration(s.traffic.repairedAt.Load()); s.HardDisk && last != 0 && s.rt.Elapsed()-last < useMemory {
			_ = s.sleep(ctx, scrubRest) // The pace below reports the end of ctx.
		}
		pace(bytes)
		return s.pace(ctx, bytes)
	})
	switch {
	case errors.Is(err, ErrDamaged) || errors.Is(err, ErrMissing):
		s.damaged.add(id)
		return nil
	case err == nil && len(request.Shape.Gaps) > 0 && s.witness.admit(timeline, id) == nil:
		_ = s.engine.Seal(ctx, id, shape) // In case an old disk brought back what was punched out.
	}
	return err
}
