package repair

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/task"
)

const barPause = time.Second

// keepBars tells the shards that this node leads which stores take no copies. It
// does not wait for a survey, as writers need a store again as soon as its drain is called off.
func (r *Repairer) keepBars(ctx context.Context) {
	// Comparing the stores would not do: a survey may bar one for a drain so short that this never sees it.
	told := make([]uint64, r.Meta.Shards())
	task.Every(ctx, r.Runtime, barPause, func() {
		current := r.Meta.Roster()
		for i := range told {
			shard := uint32(i + 1)
			if _, leading := r.leading(shard); leading && told[i] < current.DrainsChangedAt && r.bar(ctx, shard, current) == nil {
				told[i] = current.DrainsChangedAt
			}
		}
	})
}

func (r *Repairer) bar(ctx context.Context, shard uint32, current *roster.Roster) error {
	barred := &catalog.BarredStores{RosterVersion: current.DrainsChangedAt, Stores: current.BarredStores()}
	_, err := r.Meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_BarStores{BarStores: barred}})
	return err
}
