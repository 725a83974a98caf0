package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/store"
)

// reclaimedWithin is the fifth promise.
const reclaimedWithin = 10 * time.Minute

// status fails if there is any problem but the machines that are lost for good.
func (c *cluster) status() (inspect.Status, error) {
	return ask(c.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) (inspect.Status, error) {
		status := g.Inspector.Status(ctx)
		problems := slices.DeleteFunc(status.Problems, func(p inspect.Problem) bool {
			return slices.ContainsFunc(c.machines, func(m *machine) bool { return m.lost && strings.HasPrefix(p.What, m.Name+" ") })
		})
		if len(problems) > 0 {
			return status, fmt.Errorf("the cluster is not healthy: %+v", problems)
		}
		return status, nil
	})
}

func (c *cluster) healthy() error {
	_, err := c.status()
	return err
}

// whole says what is still to do after the faults: catching up, repair, or
// reclaiming orphans.
func (c *cluster) whole() error {
	if err := c.healthy(); err != nil {
		return err
	}
	return c.tell(func(ctx context.Context, g *node.Gateway) error {
		found, err := g.Inspector.Fsck(ctx)
		if err != nil {
			return err
		}
		if found != (inspect.Fsck{Files: found.Files, DeadBytes: found.DeadBytes}) {
			return fmt.Errorf("fsck still finds %+v", found)
		}
		return g.Meta.EachShard(func(shard uint32) error {
			return g.Inspector.EachPage(ctx, shard, func(slabs []*catalog.Slab) (err error) {
				for _, slab := range slabs {
					err = errors.Join(err, c.verify(ctx, g, slab))
				}
				return err
			})
		})
	})
}

// verify finds what fsck does not look for, and tells nobody of it: rot, and
// the bytes of aborted repacks that were not punched out.
func (c *cluster) verify(ctx context.Context, g *node.Gateway, slab *catalog.Slab) error {
	stores := g.Inspector.Stores
	if slab.State != catalog.SlabState_SLAB_STATE_SEALED {
		return fmt.Errorf("a slab is not sealed: %v", slab)
	}
	for _, held := range slab.Copies {
		if err := c.auditor(g).Verify(ctx, storeTarget(held), inventory.Shape(slab, held)); err != nil {
			return err
		}
		for _, gap := range slab.Gaps {
			request := &store.ReadRequest{Id: inventory.CopyID(slab, held), Offsets: []int64{gap.Offset}, Lengths: []int64{gap.Length}}
			left, err := stores.Read(ctx, storeTarget(held), request)
			if err != nil || slices.Max(left) != 0 {
				return errors.Join(fmt.Errorf("%s keeps an aborted repack in %v", held.Store, slab), err)
			}
			c.record.exercised["check: gap punched out"]++
		}
	}
	if slab.Code.Striped() {
		return c.verifyStripe(ctx, stores, slab)
	}
	return nil
}

// repacked resumes repacking, and says what it has still to do or to clear up.
func (c *cluster) repacked() error {
	if err := c.tell(func(ctx context.Context, g *node.Gateway) error { return g.Repacker.Resume(ctx) }); err != nil {
		return err
	}
	status, err := c.status()
	switch {
	case err != nil:
		return err
	case status.Repack.BacklogFiles > 0:
		return fmt.Errorf("the repack backlog stays: %+v", status.Repack)
	}
	if err = c.whole(); err == nil {
		c.record.exercised["repack: swap"] += int(status.Repack.Committed)
		c.record.exercised["repack: refused swap"] += int(status.Repack.Refused)
	}
	return err
}

// checkSettledLayout holds the bound on pieces that the repacker works towards.
func checkSettledLayout(o *operation) error {
	if o.kind == kindLayout && int64(len(o.pieces)) > 32+o.info.GetSize()>>20 {
		return fmt.Errorf("a settled file has %d pieces: %v", len(o.pieces), o)
	}
	return nil
}

// empty trusts no account of the cluster's own: once every file is deleted,
// whatever is on a store's disk is an orphan.
func (c *cluster) empty() error {
	for _, m := range c.with(config.Store) {
		if names := m.copies(); len(names) > 0 {
			return fmt.Errorf("no file is left, but %s still has %v", m.Name, names)
		}
	}
	status, err := c.status()
	if err == nil && (status.Files != 0 || status.LogicalBytes != 0 || status.CompressionSavedBytes != 0 || status.Repack.BacklogFiles != 0) {
		return fmt.Errorf("no file is left, but the status counts some: %+v", status)
	}
	return err
}
