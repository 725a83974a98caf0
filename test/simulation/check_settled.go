package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/census"
	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/inspect"
	"fernhill.example/quarry/internal/node"
)

// reclaimedWithin is the fifth promise.
const reclaimedWithin = 10 * time.Minute

func (c *cluster) status() (inspect.Status, error) {
	return ask(c.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) (inspect.Status, error) {
		status := g.Inspector.Status(ctx)
		if !status.Healthy {
			return status, fmt.Errorf("the cluster is not healthy: %+v", status.Problems)
		}
		return status, nil
	})
}

func (c *cluster) healthy() error {
	_, err := c.status()
	return err
}

// settled says what is still to do after the faults: catching up, repacking,
// repair, or reclaiming orphans.
func (c *cluster) settled() error {
	status, err := c.status()
	if err != nil {
		return err
	}
	if status.Repack.BacklogFiles > 0 {
		return fmt.Errorf("the repack backlog stays: %+v", status.Repack)
	}
	_, err = ask(c.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) (inspect.Fsck, error) {
		found, err := g.Inspector.Fsck(ctx)
		if err == nil && found != (inspect.Fsck{Files: found.Files, DeadBytes: found.DeadBytes}) {
			err = fmt.Errorf("fsck still finds %+v", found)
		}
		if err == nil {
			err = verifyEveryCopy(ctx, g.Inspector.Taker)
		}
		return found, err
	})
	if err == nil {
		c.record.exercised["repack: swap"] += int(status.Repack.Committed)
		c.record.exercised["repack: refused swap"] += int(status.Repack.Refused)
	}
	return err
}

// verifyEveryCopy finds rot, which fsck does not, and tells nobody of it.
func verifyEveryCopy(ctx context.Context, t census.Taker) error {
	return t.Meta.EachShard(func(shard uint32) error {
		return t.EachPage(ctx, shard, func(slabs []*catalog.Slab) (err error) {
			for _, slab := range slabs {
				if slab.State != catalog.SlabState_SLAB_STATE_SEALED {
					return fmt.Errorf("a slab is not sealed: %v", slab)
				}
				for _, held := range slab.Copies {
					err = errors.Join(err, t.Stores.Verify(ctx, held.Store, census.Shape(slab, held)))
				}
			}
			return err
		})
	})
}

// checkSettledLayout holds the bound on pieces that the repacker works towards.
func checkSettledLayout(o *operation) error {
	if o.kind == kindLayout && int64(len(o.pieces)) > 32+o.info.GetSize()>>20 {
		return fmt.Errorf("a settled file has %d pieces: %v", len(o.pieces), o)
	}
	return nil
}

// storesEmpty trusts no account of the cluster's own: once every file is
// deleted, whatever is on a store's disk is an orphan.
func (c *cluster) storesEmpty() error {
	for _, m := range c.with(config.Store) {
		if names := m.disk.Names(); len(names) > 0 {
			return fmt.Errorf("no file is left, but %s still has %v", m.Name, names)
		}
	}
	return nil
}
