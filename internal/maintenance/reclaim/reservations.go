package reclaim

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	firstRestorePause, longestRestorePause = 10 * time.Millisecond, 10 * time.Second
	// restoreMargin is more than writers can use while the restorer pauses and then searches.
	restoreMargin = 64 << 30
	restorePage   = 256
)

// ReservationRestorer runs after a restart of a store. It reserves the room for repacking the
// staged copies again. Only the records tell which copies those are, and how much they may grow.
type ReservationRestorer struct {
	inventory.Checker
	Inventory store.Inventory
}

// Run asks nothing while the disk has ample room to repack all that it started with, and
// ends once every shard has answered, and no reservation rests on a guess.
func (r ReservationRestorer) Run(ctx context.Context) {
	unbooked, mostBytes := map[uint32][]slab.ID{}, r.Inventory.Usage().StoredBytes
	for id := range r.Inventory.Copies() {
		unbooked[entry.ShardOf(id.Slab)] = append(unbooked[entry.ShardOf(id.Slab)], id)
	}
	r.Runtime.Wait(ctx, r.Meta.Informed(), task.Forever) // Until then it would only use up its short pauses.
	var unsized []stagedCopy
	for pause := firstRestorePause; len(unbooked)+len(unsized) > 0 && task.Sleep(ctx, r.Runtime, pause); pause = min(pause+pause/4, longestRestorePause) {
		if r.Inventory.Usage().RoomBytes > mostBytes+restoreMargin || !r.Meta.InTouch() {
			continue
		}
		homes := slices.Sorted(maps.Keys(unbooked))
		left, staged := make([][]slab.ID, len(homes)), make([][]stagedCopy, len(homes))
		task.Each(r.Runtime, len(homes), len(homes), func(i int) { staged[i], left[i] = r.restore(ctx, unbooked[homes[i]]) })
		for i, home := range homes {
			if unbooked[home] = left[i]; len(left[i]) == 0 {
				delete(unbooked, home)
				r.Inventory.EndSearch(home)
			}
		}
		unsized = r.addGrowth(ctx, slices.Concat(append(staged, unsized)...))
	}
}

type stagedCopy struct {
	id slab.ID
	// guessed is set once the holds have stood in for its writer's word.
	guessed bool
}

// addGrowth reserves the room by which some copies may grow in their repack, and returns those that are left for another try.
func (r ReservationRestorer) addGrowth(ctx context.Context, copies []stagedCopy) (left []stagedCopy) {
	for page := range slices.Chunk(copies, restorePage) {
		left = append(left, r.addGrowthOfPage(ctx, page)...)
	}
	return left
}

// addGrowthOfPage goes by what a slab's writer has said on leaving it. Until then, or if that has died, it reserves all that
// compression has saved on the live records. That is too much, as only primed ones are spelled out by a repack.
func (r ReservationRestorer) addGrowthOfPage(ctx context.Context, page []stagedCopy) (left []stagedCopy) {
	ctx, cancel := r.Runtime.WithTimeout(ctx, passTimeout)
	defer cancel()
	ids := make([]slab.ID, len(page))
	for i, held := range page {
		ids[i] = held.id
	}
	looking, stop := r.Runtime.WithTimeout(ctx, passTimeout/2)
	defer stop()
	records, lookErr := r.Meta.Slabs(looking, slabsOf(ids))
	var unreported []stagedCopy
	var asked []*catalog.Slab
	for _, held := range page {
		switch record := records.Found[held.id.Slab]; {
		case record == nil && lookErr == nil:
		case record != nil && record.GrowthBytes != nil:
			r.Inventory.CorrectReservation(held.id, *record.GrowthBytes)
		case record == nil || held.guessed:
			left = append(left, held)
		default:
			unreported, asked = append(unreported, held), append(asked, record)
		}
	}
	holdings, err := r.Holdings(ctx, slices.Compact(asked)) // What the shards that answer hold counts meanwhile.
	for _, held := range unreported {
		saved := holdings[held.id.Slab].SavedBytes
		if r.Inventory.RestoreReservation(held.id, saved); err != nil || saved > 0 {
			left = append(left, stagedCopy{held.id, err == nil})
		}
	}
	return left
}

// restore goes back from a home's newest copy, as most staging slabs are young. Besides those
// it returns the copies that are left for another try because the home did not answer.
func (r ReservationRestorer) restore(ctx context.Context, copies []slab.ID) (staged []stagedCopy, left []slab.ID) {
	for len(copies) > 0 {
		start := max(len(copies)-restorePage, 0)
		records, err := r.Meta.Slabs(ctx, slabsOf(copies[start:]))
		if err != nil {
			break
		}
		for _, held := range copies[start:] {
			if record := records.Found[held.Slab]; record != nil && record.Kind == catalog.SlabKind_SLAB_KIND_STAGING {
				r.Inventory.RestoreReservation(held, 0)
				staged = append(staged, stagedCopy{id: held})
			}
		}
		copies = copies[:start]
	}
	return staged, copies
}
