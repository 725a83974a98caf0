package reclaim

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/store"
	"fernhill.example/quarry/internal/task"
)

const (
	// A page of a store's sweep asks every shard. So the more stores there are, the
	// longer each rests, and the longer its pages: a store of 100,000 copies asks
	// about them all in four minutes.
	shortestStraysPause = 20 * time.Second
	straysPausePerStore = 200 * time.Millisecond
	longestStraysPause  = 80 * time.Second
	copiesPerSecond     = 410
)

// StoreSweeper finds a store's strays: copies whose deletion it missed, that an
// old disk brought back, or that a paused writer made too late.
type StoreSweeper struct {
	Runtime task.Runtime
	Meta    *meta.Client
	Stores  store.Client
	Logger  *slog.Logger
	// Address is the store's.
	Address string
}

// Run goes round the store's copies until ctx ends.
func (s StoreSweeper) Run(ctx context.Context) {
	var after *store.CopyID
	for ctx.Err() == nil {
		stores := s.Meta.Roster().Count(config.Store)
		pause := min(max(time.Duration(stores)*straysPausePerStore, shortestStraysPause), longestStraysPause)
		after = s.sweepPage(ctx, after, int(pause/time.Second)*copiesPerSecond)
		// Stores that started together drift apart.
		task.Sleep(ctx, s.Runtime, pause-time.Duration(s.Runtime.Random()%uint64(pause/4)))
	}
}

// sweepPage returns where the next page begins.
func (s StoreSweeper) sweepPage(ctx context.Context, after *store.CopyID, length int) *store.CopyID {
	ctx, cancel := s.Runtime.WithTimeout(ctx, shortestStraysPause)
	defer cancel()
	copies, err := s.Stores.List(ctx, s.Address, &store.ListRequest{After: after, Limit: int32(length)})
	if err = errors.Join(err, s.sweep(ctx, copies)); err != nil {
		s.Logger.Debug("the sweep for strays is incomplete", "cause", err)
	}
	if len(copies) < length {
		return nil
	}
	return copies[length-1].Id
}

// sweep deletes a copy only on its home shard's word. Silence deletes nothing.
func (s StoreSweeper) sweep(ctx context.Context, copies []*store.CopyInfo) error {
	ids := make([]uint64, len(copies))
	for i, held := range copies {
		ids[i] = held.Id.Slab
	}
	records, err := s.Meta.Slabs(ctx, ids)
	var strays []*store.CopyID
	for _, held := range copies {
		if records.Disowns(held.Id.Slab, held.Id.Copy) {
			strays = append(strays, held.Id)
		}
	}
	if len(strays) == 0 {
		return err
	}
	s.Logger.Info("deleting stray copies", "count", len(strays))
	return errors.Join(err, s.Stores.Delete(ctx, s.Address, strays))
}
