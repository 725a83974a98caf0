package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/node"
)

// Without two of its replicas the root group cannot raise the version, though a shard on other nodes has a leader.
func TestAnOlderClusterTakesNoChangeUntilItsVersionHasRisen(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		if result := simulate(seed+1, nil, restartWithoutTheRoot); result.Err != nil {
			t.Errorf("seed %d: %v", seed+1, result.Err)
		}
	}
}

func restartWithoutTheRoot(c *cluster) error {
	c.reshape(6, 3)
	for _, m := range c.machines {
		m.speaks = protocol.Range{Oldest: protocol.Oldest - 1, Newest: protocol.Oldest - 1}
		m.start()
	}
	c.sleep(30 * time.Second)
	groups := c.anyGateway().node.Meta.Roster().Groups
	absent := groups[roster.RootGroup].Holders()[:2]
	isAbsent := func(id uint64) bool { return slices.Contains(absent, id) }
	shard := slices.IndexFunc(groups, func(g *roster.Group) bool { return !slices.ContainsFunc(g.Holders(), isAbsent) })
	if shard < 0 {
		return errors.New("every shard has a replica on the absent nodes")
	}
	eachMachine(c.machines, func(m *machine) {
		m.kill()
		m.speaks = protocol.Spoken()
	})
	change := func(ctx context.Context, g *node.Gateway) error {
		_, err := g.Meta.Do(ctx, uint32(shard), &catalog.Command{Kind: &catalog.Command_EndBarrier{EndBarrier: &catalog.Timing{}}})
		return err
	}
	var late []*machine
	for _, m := range c.machines {
		if m.Role == config.Meta && isAbsent(m.ID) {
			late = append(late, m)
		} else {
			m.start()
		}
	}
	c.sleep(20 * time.Second)
	if c.tell(change) == nil {
		return errors.New("a shard has taken a command under the earlier version")
	}

	eachMachine(late, (*machine).start)
	c.sleep(20 * time.Second)
	return c.tell(func(ctx context.Context, g *node.Gateway) error {
		if err := change(ctx, g); err != nil {
			return err
		}
		answer, err := g.Meta.Ask(ctx, uint32(shard), catalog.SummaryQuery())
		if version := answer.GetSummary().GetClusterVersion(); err == nil && version != protocol.Oldest {
			return fmt.Errorf("the shard has version %d", version)
		}
		return err
	})
}
