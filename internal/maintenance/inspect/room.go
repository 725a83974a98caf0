package inspect

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// Room is how many more bytes the stores could take copies of, uncompressed. A store that does not answer counts as full.
func (in Inspector) Room(ctx context.Context) int64 {
	current := in.Meta.Roster()
	stores := slices.DeleteFunc(current.WithRole(config.Store), func(n *roster.Node) bool { return !placement.TakesSlabs(n) })
	free := map[string]int64{}
	for i, report := range in.Reports(ctx, stores) {
		free[stores[i].Name] = report.GetFreeBytes()
	}
	return placement.Room(current, free)
}
