package repair

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/task"
)

const barPause = time.Second

// keepBars tells the shards that this node leads which stores take no copies. It
// does not wait for a survey, as writers need a store again as soon as its drain is called off.
func (r *Repairer) keepBars(ctx context.Context) {
	type told struct {
		term   uint64
		stores []string
	}
	last := make([]told, r.Meta.Shards())
	task.Every(ctx, r.Runtime, barPause, func() {
		current := r.Meta.Roster()
		stores := current.BarredStores()
		for i := range last {
			shard := uint32(i + 1)
			term, leading := r.leading(shard)
			if leading && (term != last[i].term || !slices.Equal(stores, last[i].stores)) && r.bar(ctx, shard, current) == nil {
				last[i] = told{term, stores}
			}
		}
	})
}

func (r *Repairer) bar(ctx context.Context, shard uint32, current *roster.Roster) error {
	barred := &catalog.BarredStores{RosterVersion: current.Version, Stores: current.BarredStores()}
	_, err := r.Meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_BarStores{BarStores: barred}})
	return err
}
