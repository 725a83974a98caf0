package files

import (
	"context"
	"errors"
	"slices"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// probedShards bounds the cost of Probe in a large cluster.
const probedShards = 4

var errNoShard = errors.New("the gateway gets no answer from the metadata")

// Probe fails unless the gateway shows, before ctx ends, that it reaches the shards and the stores of a write.
func (s *Service) Probe(ctx context.Context) error { return s.probe(ctx, s.fetcher.chunks.CheckWrites) }

// ProbeReads is Probe for which one store will do.
func (s *Service) ProbeReads(ctx context.Context) error {
	return s.probe(ctx, s.fetcher.chunks.CheckReads)
}

func (s *Service) probe(ctx context.Context, checkStores func(context.Context) error) error {
	stores := task.Start(s.rt, func() (struct{}, error) { return struct{}{}, checkStores(ctx) })
	if err := s.ProbeShards(ctx); err != nil {
		return err
	}
	_, err := stores.Result()
	return err
}

// ProbeShards needs one of a few shards to answer a lookup. It does not need them all,
// since a single stopped shard would then take every gateway out of service.
func (s *Service) ProbeShards(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := make([]error, min(s.meta.Shards(), probedShards))
	task.Each(s.rt, len(errs), len(errs), func(i int) {
		lookup := &catalog.FileQuery{Target: &catalog.Target{Name: "default/"}}
		if _, errs[i] = s.meta.Ask(ctx, uint32(i+1), lookup.Query()); errs[i] == nil {
			cancel()
		}
	})
	if slices.Contains(errs, nil) {
		return nil
	}
	return errNoShard
}
