package reclaim

import (
	"context"
	"errors"
	"maps"
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

// fanOut sends commands to many shards in one round. It returns the results of the shards
// that have answered by the time that ctx ends, even if others have not.
func (r Reclaimer) fanOut(ctx context.Context, commands map[uint32][]*catalog.Command) (map[uint32][]*catalog.Result, error) {
	var all []meta.ShardCommands
	for _, shard := range slices.Sorted(maps.Keys(commands)) {
		all = append(all, meta.ShardCommands{Shard: shard, Commands: commands[shard]})
	}
	results, errs := map[uint32][]*catalog.Result{}, make([]error, len(all))
	for i, reply := range r.Meta.CommitAll(ctx, all) {
		if errs[i] = reply.Err; reply.Err == nil {
			results[all[i].Shard] = reply.Each
		}
	}
	return results, errors.Join(errs...)
}
