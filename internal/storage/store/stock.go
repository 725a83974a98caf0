package store

import (
	"context"
	"iter"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/base/task"
)

const (
	recountPause = 10 * time.Second
	// recountsPerSecond goes round a million copies in about half an hour.
	recountsPerSecond = 512
)

// Stock is a store's copies. Only Delete and Usage call on the disk.
type Stock interface {
	// Homes returns the shards that are home to some of the copies.
	Homes() []uint32
	Tally(home uint32) (entry.Tally, error)
	Copies() iter.Seq[slab.ID]
	// Delete carries out a verdict from a timeline of the copies' home shard.
	Delete(ctx context.Context, timeline uint64, ids []slab.ID) error
	Usage() Usage
	Rebook(id slab.ID)
}

// Stock serves the jobs that run in the store's own process.
func (s *Server) Stock() Stock { return stock{s.engine, s.witness} }

type stock struct {
	*slab.Engine
	witness *witness
}

func (s stock) Delete(ctx context.Context, timeline uint64, ids []slab.ID) error {
	if err := s.witness.admit(timeline, ids...); err != nil {
		return err
	}
	return s.Engine.Delete(ctx, ids)
}

// Recount goes round the directory until ctx ends. It finds only what was done
// behind the back of the running store, so no promise depends on its pace.
func (s *Server) Recount(ctx context.Context) {
	for task.Sleep(ctx, s.rt, recountPause) {
		var looks int
		err := s.engine.Recount(ctx, func() error {
			if looks++; looks%recountsPerSecond == 0 {
				task.Sleep(ctx, s.rt, time.Second)
			}
			return ctx.Err()
		})
		if err != nil {
			s.logger.Debug("the recount of the copies is incomplete", "cause", err)
		}
	}
}

func (s *Server) tally(_ context.Context, request *TallyRequest) (*TallyResponse, error) {
	tally, err := s.engine.Tally(request.Shard)
	refusal, err := asRefusal(err)
	usage := s.Usage()
	return &TallyResponse{Refusal: refusal, Sums: tally[:], FreeBytes: usage.FreeBytes, TotalBytes: usage.TotalBytes}, err
}
