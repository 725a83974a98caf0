package reclaim

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// The pause grows while nothing is staged or repacked.
	shortestReleasePause, longestReleasePause = 250 * time.Millisecond, 4 * time.Second
	// releasePausePerQuery keeps all stores together to 500 queries for holds a second, however many are nearly full.
	releasePausePerQuery = 2 * time.Millisecond
)

// ReservationReleaser stops a store from reserving room for staged bytes that have been repacked. Their slab is deleted
// only when all of it has been. Until then they would count three times: as staged, as reserved for, and as repacked.
type ReservationReleaser struct {
	inventory.Checker
	Inventory store.Inventory
}

// Run works until ctx ends. It asks nothing while the reservations are small beside the room that is left.
func (r ReservationReleaser) Run(ctx context.Context) {
	for task.Sleep(ctx, r.Runtime, task.ToGrain(r.Runtime, time.Second)) {
		for pause := shortestReleasePause; ctx.Err() == nil && r.Meta.InTouch() && isTight(r.Inventory.Usage()); {
			before := r.Inventory.Usage().ReservedBytes
			queries := r.Meta.Shards() * r.Meta.Roster().Count(config.Store)
			for page := range slices.Chunk(r.Inventory.Reservations(), catalog.MaxPage) {
				r.release(ctx, page)
				task.Sleep(ctx, r.Runtime, max(pause, time.Duration(queries)*releasePausePerQuery))
			}
			if pause = min(2*pause, longestReleasePause); r.Inventory.Usage().ReservedBytes != before {
				pause = shortestReleasePause
			}
		}
	}
}

// isTight is false of a disk that would be full without any reservation too.
func isTight(usage store.Usage) bool {
	return usage.RoomBytes < 2*usage.ReservedBytes && usage.FreeBytes > slab.KeptBytes(usage.TotalBytes)
}

// release goes by the shards that answer. What the others hold stays reserved.
func (r ReservationReleaser) release(ctx context.Context, reservations []slab.Reservation) {
	ctx, cancel := r.Runtime.WithTimeout(ctx, passTimeout)
	defer cancel()
	ids := make([]uint64, len(reservations))
	for i, reservation := range reservations {
		ids[i] = reservation.ID.Slab
	}
	ids = slices.Compact(ids)
	looking, stop := r.Runtime.WithTimeout(ctx, passTimeout/2)
	defer stop()
	records, _ := r.Meta.Slabs(looking, ids)
	var found []*catalog.Slab
	for _, id := range ids {
		if record := records.Found[id]; record != nil {
			found = append(found, record)
		}
	}
	holdings, err := r.Holdings(ctx, found)
	for _, reservation := range reservations {
		record, holding := records.Found[reservation.ID.Slab], holdings[reservation.ID.Slab]
		released := holding.DeadBytes
		// Once no commit can come, whatever no shard holds is dead too.
		if err == nil && record != nil && record.Final() && len(record.UnfencedShards) == 0 {
			released = reservation.StagedBytes - holding.LiveBytes
		}
		r.Inventory.ReleaseReservation(reservation.ID, released)
	}
}
