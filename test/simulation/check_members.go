package simulation

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/placement"
)

func (c *cluster) roster() (*roster.Roster, error) {
	return ask(c.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) (*roster.Roster, error) {
		return g.Meta.RefreshRoster(ctx)
	})
}

// reshaped holds that the groups are where the roster says, by the replicas' own
// disks: each has the wanted number of voters, in its cell and in as many racks as that has,
// and no other node keeps a replica or goes on running after its removal.
func (c *cluster) reshaped() error {
	current, err := c.roster()
	if err != nil {
		return err
	}
	metas := current.WithRole(config.Meta)
	for group, g := range current.Groups {
		holders := slices.DeleteFunc(slices.Clone(metas), func(n *roster.Node) bool { return !g.Involves(n.Id) })
		home := slices.DeleteFunc(slices.Clone(metas), func(n *roster.Node) bool { return !current.InCell(n.Id, current.HomeOf(uint32(group))) })
		racks := max(roster.Racks(home), min(roster.Racks(metas), placement.Copies))
		if g.Moving || len(holders) != current.WantedReplicas() || roster.Racks(holders) < min(racks, len(holders)) || current.AwayFromHome(uint32(group), g.Replicas) > 0 {
			return fmt.Errorf("group %d is not where it should be: %v among %v", group, g, metas)
		}
		for _, m := range c.with(config.Meta) {
			var state raftgroup.State
			m.state.Get(binary.BigEndian.AppendUint32([]byte{'s'}, uint32(group)), func(value []byte) { err = state.UnmarshalVT(value) })
			var want []uint64
			if g.Involves(m.ID) {
				want = slices.Sorted(slices.Values(g.Replicas))
			}
			if err != nil || !slices.Equal(state.Voters, want) || len(state.Learners) > 0 {
				return fmt.Errorf("%s has %v of group %d, which is %v", m.Name, &state, group, g)
			}
		}
	}
	for _, m := range c.machines {
		if m.removed && m.running() {
			return fmt.Errorf("%s was removed, and still runs", m.Name)
		}
	}
	return nil
}

// spread holds that the copies of each slab have come to lie in three racks, if there are three.
func (c *cluster) spread() error {
	return c.tell(func(ctx context.Context, g *node.Gateway) error {
		current := g.Meta.Roster()
		want := min(roster.Racks(current.Able(config.Store)), placement.Copies)
		return g.Meta.EachShard(func(shard uint32) error {
			return g.Inspector.EachPage(ctx, shard, func(slabs []*catalog.Slab) error {
				for _, slab := range slabs {
					racks := map[string]bool{}
					for _, held := range slab.Copies {
						racks[current.Node(held.Store).GetRack()] = true
					}
					if slab.Final() && !slab.Code.Striped() && len(racks) < want {
						return fmt.Errorf("a slab lies in %d racks: %v", len(racks), slab)
					}
				}
				return nil
			})
		})
	})
}
