package reclaim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/task"
)

// fanOut sends commands to many shards in one round. It returns the results of the shards
// that have answered by the time that ctx ends, even if others have not.
func (r Reclaimer) fanOut(ctx context.Context, commands map[uint32][]*catalog.Command) (map[uint32][]*catalog.Result, error) {
	var all []meta.ShardCommands
	for _, shard := range slices.Sorted(maps.Keys(commands)) {
		all = append(all, meta.ShardCommands{Shard: shard, Commands: commands[shard]})
	}
	var mu sync.Mutex
	var errs []error
	results, replied := map[uint32][]*catalog.Result{}, make(chan struct{})
	r.Meta.SubmitAll(ctx, all, func(i int, reply meta.Reply[*catalog.Result]) {
		mu.Lock()
		defer mu.Unlock()
		if reply.Err == nil {
			results[all[i].Shard] = reply.Each
		}
		if errs = append(errs, reply.Err); len(errs) == len(all) {
			close(replied)
		}
	})
	complete := len(all) == 0 || r.Runtime.Wait(ctx, replied, task.Forever)
	mu.Lock()
	defer mu.Unlock()
	if !complete {
		return maps.Clone(results), meta.ErrUnavailable
	}
	return results, errors.Join(errs...)
}
