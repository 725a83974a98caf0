package files

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// probedShards bounds the cost of Probe in a large cluster.
const probedShards = 4

// Probe fails unless one of a few shards answers a lookup before ctx ends. It does not
// need them all, since a single stopped shard would then take every gateway out of service.
func (s *Service) Probe(ctx context.Context) error {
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
	return errs[0]
}
