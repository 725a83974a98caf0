package reclaim

import (
	"context"
	"errors"
	"maps"
	"slices"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// close fences slabs in the shards that have yet to, and tells their home shard the outcome.
func (s *shardGC) close(ctx context.Context, slabs []*catalog.Slab) error {
	if len(slabs) == 0 {
		return nil
	}
	shards, fences := s.Meta.Shards(), map[uint32][]*catalog.Command{}
	for _, slab := range slabs {
		fence := &catalog.Fence{Slab: slab.Id, Writer: slab.Writer, Serial: slab.Serial}
		for _, shard := range slab.AwaitedFences(shards) {
			fences[shard] = append(fences[shard], &catalog.Command{Kind: &catalog.Command_Fence{Fence: fence}})
		}
	}
	// Half the time, so that a shard that is down leaves some for closing the slabs.
	fencing, cancel := s.Runtime.WithTimeout(ctx, passTimeout/2)
	defer cancel()
	results, fenceErr := s.fanOut(fencing, fences)

	var commands []*catalog.Command
	var unreported []*catalog.Slab
	var waiting []*catalog.CloseSlab
	for _, slab := range slabs {
		closing := closingOf(slab, slab.AwaitedFences(shards), results)
		if closing == nil {
			continue
		}
		if slab.Final() || len(closing.SilentShards) == 0 || slab.WrittenLength != nil {
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_CloseSlab{CloseSlab: closing}})
		} else if !slices.Contains(closing.SilentShards, s.shard) && slices.ContainsFunc(closing.SilentShards, s.Meta.IsDown) {
			unreported, waiting = append(unreported, slab), append(waiting, closing)
		}
	}
	for i, length := range (inventory.Checker{Runtime: s.Runtime, Meta: s.Meta, Stores: s.Stores}).Measure(ctx, unreported) {
		if waiting[i].MeasuredLength = length; length != nil {
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_CloseSlab{CloseSlab: waiting[i]}})
		}
	}
	_, err := s.Meta.DoEach(ctx, s.shard, commands)
	return errors.Join(fenceErr, err)
}

// closingOf takes the next result of each shard that was asked to fence a slab. It
// returns nil if they would change nothing in its record.
func closingOf(slab *catalog.Slab, asked []uint32, results map[uint32][]*catalog.Result) *catalog.CloseSlab {
	closing, refused := &catalog.CloseSlab{Slab: slab.Id}, false
	for _, shard := range asked {
		if len(results[shard]) == 0 {
			closing.SilentShards = append(closing.SilentShards, shard)
			continue
		}
		result := results[shard][0]
		results[shard] = results[shard][1:]
		refused = refused || result.Outcome != catalog.Outcome_OUTCOME_DONE
		if hold := result.Hold; hold != nil {
			closing.Length, closing.Holders = max(closing.Length, hold.End), append(closing.Holders, shard)
		}
	}
	noNews := slab.Final() && len(closing.SilentShards) == len(asked)
	if refused || noNews {
		return nil
	}
	return closing
}

// seal gives the copies of closed slabs their final shape.
func (s *shardGC) seal(ctx context.Context, slabs []*catalog.Slab) error {
	nodes, commands := s.Meta.Roster(), make([]*catalog.Command, len(slabs))
	sealing, cancel := s.Runtime.WithTimeout(ctx, passTimeout/2)
	defer cancel()
	task.Each(s.Runtime, len(slabs), 16, func(i int) {
		slab := slabs[i]
		if slices.ContainsFunc(slab.Copies, func(c *catalog.Copy) bool { return !nodes.Node(c.Store).Serving() }) {
			return // It waits for the store, or for repair.
		}
		var err error
		for _, held := range slab.Copies {
			err = errors.Join(err, s.Stores.Seal(sealing, nodes.Node(held.Store).Target(), inventory.Shape(slab, held)))
		}
		if err == nil {
			commands[i] = &catalog.Command{Kind: &catalog.Command_MarkSealed{MarkSealed: &catalog.MarkSealed{Slab: slab.Id}}}
		} else if errors.Is(err, store.ErrMissing) || errors.Is(err, store.ErrDamaged) {
			commands[i] = &catalog.Command{Kind: &catalog.Command_SuspectSlab{SuspectSlab: slab.Id}}
		}
	})
	_, err := s.Meta.DoAll(ctx, s.shard, slices.DeleteFunc(commands, func(c *catalog.Command) bool { return c == nil }))
	return err
}

// delete removes the copies of condemned slabs, and then their records. A store
// that misses this finds the verdict in its own sweep.
func (s *shardGC) delete(ctx context.Context, slabs []*catalog.Slab) error {
	byStore := map[string][]*store.CopyID{}
	var commands []*catalog.Command
	for _, slab := range slabs {
		for _, held := range slab.Copies {
			byStore[held.Store] = append(byStore[held.Store], inventory.CopyID(slab, held))
		}
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_ForgetSlab{ForgetSlab: slab.Id}})
	}
	deleting, cancel := s.Runtime.WithTimeout(ctx, passTimeout/2)
	defer cancel()
	names := slices.Sorted(maps.Keys(byStore))
	errs := make([]error, len(names))
	task.Each(s.Runtime, len(names), 32, func(i int) {
		if node := s.Meta.Roster().Node(names[i]); node.Serving() {
			errs[i] = s.Stores.Delete(deleting, node.Target(), byStore[names[i]])
		}
	})
	_, err := s.Meta.DoAll(ctx, s.shard, commands)
	return errors.Join(append(errs, err)...)
}
