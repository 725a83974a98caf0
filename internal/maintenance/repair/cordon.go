package repair

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const cordonPause = time.Second

// keepCordons tells the shards that this node leads which stores take no copies. It
// does not wait for a scan, as writers need a store again as soon as its drain is called off.
func (r *Repairer) keepCordons(ctx context.Context) {
	// Comparing the stores would not do: a scan may cordon one for a drain so short that this never sees it.
	told := make([]uint64, r.Meta.Shards())
	task.Every(ctx, r.Runtime, cordonPause, func() {
		current := r.Meta.Roster()
		for i := range told {
			shard := uint32(i + 1)
			if _, leading := r.local.Leading(shard); leading && told[i] < current.DrainsChangedAt && r.Meta.CordonStores(ctx, shard, current) == nil {
				told[i] = current.DrainsChangedAt
			}
		}
	})
}
