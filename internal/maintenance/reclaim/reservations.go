package reclaim

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// restorePause is too short for writers to use up the emergency space.
	restorePause = 10 * time.Second
	restorePage  = 256
)

// ReservationRestorer runs after a restart of a store. It reserves the room for repacking the
// staged copies again. Only the records tell which copies those are.
type ReservationRestorer struct {
	Runtime   task.Runtime
	Meta      *meta.Client
	Inventory store.Inventory
}

// Run asks nothing while the disk has room to repack all that it started with, and
// ends once every home has answered.
func (r ReservationRestorer) Run(ctx context.Context) {
	unbooked, mostBytes := map[uint32][]slab.ID{}, r.Inventory.Usage().StoredBytes
	for id := range r.Inventory.Copies() {
		unbooked[entry.ShardOf(id.Slab)] = append(unbooked[entry.ShardOf(id.Slab)], id)
	}
	for pause := time.Second; len(unbooked) > 0 && task.Sleep(ctx, r.Runtime, pause); pause = min(2*pause, restorePause) {
		if r.Inventory.Usage().RoomBytes > mostBytes || !r.Meta.InTouch() {
			continue
		}
		homes := slices.Sorted(maps.Keys(unbooked))
		errs := make([]error, len(homes))
		task.Each(r.Runtime, len(homes), len(homes), func(i int) { errs[i] = r.restore(ctx, unbooked[homes[i]]) })
		for i, home := range homes {
			if errs[i] == nil {
				delete(unbooked, home)
			}
		}
	}
}

// restore goes back from a home's newest copy, until a whole page has nothing staged.
// Staging slabs are young, and a store has a million others.
func (r ReservationRestorer) restore(ctx context.Context, copies []slab.ID) error {
	for end, found := len(copies), true; end > 0 && found; end -= restorePage {
		page := copies[max(end-restorePage, 0):end]
		records, err := r.Meta.Slabs(ctx, slabsOf(page))
		if err != nil {
			return err
		}
		found = false
		for _, held := range page {
			if record := records.Found[held.Slab]; record != nil && record.Kind == catalog.SlabKind_SLAB_KIND_STAGING {
				r.Inventory.RestoreReservation(held)
				found = true
			}
		}
	}
	return nil
}
