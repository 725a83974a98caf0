package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

// The command waits for the founding, and so comes before the round in which an idle shard adopts the version.
func TestAShardHasTheClustersVersionAfterItsFirstCommand(t *testing.T) {
	for seed := range uint64(5) {
		result := simulate(seed+1, nil, func(c *cluster) error {
			for _, m := range c.machines {
				m.start()
			}
			c.sleep(100 * time.Millisecond)
			return c.tell(func(ctx context.Context, g *node.Gateway) error {
				if _, err := g.Meta.Do(ctx, 1, &catalog.Command{Kind: &catalog.Command_EndBarrier{EndBarrier: &catalog.Timing{}}}); err != nil {
					return err
				}
				answer, err := g.Meta.Ask(ctx, 1, catalog.SummaryQuery())
				if err == nil && !answer.Summary.Allows(protocol.Version) {
					return errors.New("the shard has applied a command in an earlier version")
				}
				return err
			})
		})
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed+1, result.Err)
		}
	}
}
