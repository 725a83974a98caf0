package store

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
)

const (
	recountPause = 10 * time.Second
	// recountsPerSecond goes round a million copies in about half an hour.
	recountsPerSecond = 512
	// On a hard disk each may take a seek, and a million take a day and a half.
	hardDiskRecountsPerSecond = 8
	// hardDiskDeletes are made at once, and share an fsync.
	hardDiskDeletes = 8
)

// Inventory is a store's copies. Listing them makes no call to the disk.
type Inventory interface {
	// Homes returns the shards that are home to some of the copies.
	Homes() []uint32
	InventoryDigest(home uint32) (entry.InventoryDigest, error)
	Copies() iter.Seq[slab.ID]
	// Delete carries out a verdict from a timeline of the copies' home shard.
	Delete(ctx context.Context, timeline uint64, ids []slab.ID) error
	// IsSound reads every frame of a copy.
	IsSound(ctx context.Context, request *ShapeRequest) bool
	// CopiesFrom is Copies from an id on.
	CopiesFrom(first slab.ID) iter.Seq[slab.ID]
	// Scrub is IsSound for the scrub, by a record from a timeline of the copy's home shard (scrub.go).
	Scrub(ctx context.Context, timeline uint64, request *ShapeRequest, pace func(bytes int64)) error
	IsDamaged(id slab.ID) bool
	Usage() Usage
	Stat(id slab.ID) (slab.Info, error)
	Drafts() []slab.ID
	DropRemnants(ctx context.Context) error
	RestoreReservation(id slab.ID, growthBytes int64)
	CorrectReservation(id slab.ID, growthBytes int64)
	Reservations() []slab.Reservation
	ReleaseReservation(id slab.ID, bytes int64)
	EndSearch(home uint32)
}

// Inventory serves the jobs that run in the store's own process.
func (s *Server) Inventory() Inventory { return localInventory{s.engine, s} }

type localInventory struct {
	*slab.Engine
	server *Server
}

func (i localInventory) IsSound(ctx context.Context, request *ShapeRequest) bool {
	id, shape, err := parseShaped(request.Id, request.Shape)
	return err == nil && i.Verify(ctx, id, shape, func(bytes int64) error { return cmp.Or(i.server.awaitArm(ctx, 1, bytes), ctx.Err()) }) == nil
}

func (i localInventory) Delete(ctx context.Context, timeline uint64, ids []slab.ID) error {
	if !i.server.HardDisk {
		return i.deleteAtOnce(ctx, timeline, ids)
	}
	var failure error
	for some := range slices.Chunk(ids, hardDiskDeletes) {
		if err := i.server.awaitArm(ctx, len(some)+1, 0); err != nil {
			return err
		}
		failure = cmp.Or(failure, i.deleteAtOnce(ctx, timeline, some))
	}
	return failure
}

func (i localInventory) deleteAtOnce(ctx context.Context, timeline uint64, ids []slab.ID) error {
	if err := i.server.witness.admit(timeline, ids...); err != nil {
		return err
	}
	return i.Engine.Delete(ctx, ids)
}

// Recount goes round the directory until ctx ends. It finds only what was done
// behind the back of the running store, so no promise depends on its pace.
func (s *Server) Recount(ctx context.Context) {
	perSecond := recountsPerSecond
	if s.HardDisk {
		perSecond = hardDiskRecountsPerSecond
	}
	for task.Sleep(ctx, s.rt, recountPause) {
		var looks int
		err := s.engine.Recount(ctx, func() error {
			if looks++; looks%perSecond == 0 {
				task.Sleep(ctx, s.rt, time.Second)
			}
			return ctx.Err()
		})
		if err != nil {
			s.logger.Debug("the recount of the copies is incomplete", "cause", err)
		}
	}
}

func (s *Server) inventoryDigest(_ context.Context, request *InventoryDigestRequest) (*InventoryDigestResponse, error) {
	inventoryDigest, err := s.engine.InventoryDigest(request.Shard)
	refusal, err := asRefusal(err)
	usage := s.Usage()
	return &InventoryDigestResponse{
		Refusal: refusal, Sums: inventoryDigest[:], FreeBytes: usage.FreeBytes, TotalBytes: usage.TotalBytes, Damaged: s.damaged.of(request.Shard, s.engine.Has),
	}, err
}
