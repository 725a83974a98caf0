package meta

import (
	"context"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/roster"
)

// BarStores tells a shard on which stores a roster allows no new copy. The shard
// keeps the newest that it is told, so anyone may tell it.
func (c *Client) BarStores(ctx context.Context, shard uint32, current *roster.Roster) error {
	barred := &catalog.BarredStores{RosterVersion: current.DrainsChangedAt, Stores: current.BarredStores()}
	_, err := c.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_BarStores{BarStores: barred}})
	return err
}
