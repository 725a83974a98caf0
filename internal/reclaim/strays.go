package reclaim

import (
	"context"
	"errors"
	"log/slog"

	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/store"
	"fernhill.example/quarry/internal/task"
)

// sweepPage lets a store of 100,000 copies ask about them all in four minutes.
const sweepPage = 8192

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
	task.Every(ctx, s.Runtime, storeSweepPause, func() {
		ctx, cancel := s.Runtime.WithTimeout(ctx, storeSweepPause)
		defer cancel()
		copies, err := s.Stores.List(ctx, s.Address, &store.ListRequest{After: after, Limit: sweepPage})
		if after = nil; len(copies) == sweepPage {
			after = copies[sweepPage-1].Id
		}
		if err = errors.Join(err, s.sweep(ctx, copies)); err != nil {
			s.Logger.Debug("the sweep for strays is incomplete", "cause", err)
		}
	})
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
