package rig

import (
	"context"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

// PlantSlabs makes slabs of one byte on some stores, which the first shard keeps for
// ever though no file names them. It returns their records once they are sealed.
func (c *Cluster) PlantSlabs(count int, stores ...string) []*catalog.Slab {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	session := lease.NewSession(c.Runtime, c.Meta, c.Config.ID)
	c.Runtime.Go(func() { session.Run(ctx) })
	c.Must(session.Ensure(ctx, 1))
	do := func(command *catalog.Command) *catalog.Slab {
		result, err := c.Meta.Do(ctx, 1, command)
		c.Must(err)
		return result.Slab
	}
	wanted := &catalog.Slab{Kind: catalog.SlabKind_SLAB_KIND_PACK, Writer: session.Holder(), Serial: session.OpenSerial()}
	for _, name := range stores {
		wanted.Copies = append(wanted.Copies, &catalog.Copy{Store: name})
	}
	records := make([]*catalog.Slab, count)
	task.Each(c.Runtime, count, 256, func(i int) {
		record := do(&catalog.Command{Kind: &catalog.Command_CreateSlab{CreateSlab: wanted}})
		frames := slab.AppendChunk(nil, slab.ID{Slab: record.Id}.Salt(), 0, []byte{1})
		for _, held := range record.Copies {
			c.Must(c.Inspector.Stores.Append(ctx, held.Store, &store.AppendRequest{Id: inventory.CopyID(record, held), Frames: frames}))
		}
		closing := &catalog.CloseSlab{Slab: record.Id, Length: int64(len(frames)), Holders: []uint32{1}}
		records[i] = do(&catalog.Command{Kind: &catalog.Command_CloseSlab{CloseSlab: closing}})
	})
	c.Until("the seals", time.Minute, func() bool {
		pendingGC, err := c.Meta.Ask(ctx, 1, &catalog.Query{Kind: &catalog.Query_PendingGc{PendingGc: &catalog.Page{}}})
		return err == nil && len(pendingGC.Slabs) == 0
	})
	return records
}

// Copies names all that a store has on its disk, but for the two files with its record of how far the metadata
// has come, and the drafts that replace them.
func (c *Cluster) Copies(name string) []string {
	return slices.DeleteFunc(c.Disks[name].Names(), func(file string) bool {
		return strings.HasPrefix(file, store.WitnessFile)
	})
}

// Timeline returns the timeline of a slab's home shard.
func (c *Cluster) Timeline(slab uint64) uint64 {
	records, err := c.Meta.Slabs(context.Background(), []uint64{slab})
	c.Must(err)
	return records.Timelines[entry.ShardOf(slab)]
}

// Healthy reports whether the status names no problem.
func (c *Cluster) Healthy() bool { return c.Inspector.Status(context.Background()).Healthy }
