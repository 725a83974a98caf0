package inspect

import (
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

func cellsOf(r *roster.Roster) (cells []client.CellStatus) {
	metas := r.WithRole(config.Meta)
	for cell := range r.Cells() {
		status := client.CellStatus{Panel: append([]string{}, r.PlannedPanel(cell)...)}
		for _, n := range metas {
			if r.InCell(n.Id, cell) {
				status.MetaNodes = append(status.MetaNodes, n.Name)
			}
		}
		for shard := uint32(1); int(shard) <= r.Shards(); shard++ {
			if g := r.Groups[shard]; r.HomeOf(shard) == cell {
				status.Shards++
				status.ShardsAway += min(r.AwayFromHome(shard, slices.Concat(g.Replicas, g.Leaving)), 1)
			}
		}
		cells = append(cells, status)
	}
	return cells
}
