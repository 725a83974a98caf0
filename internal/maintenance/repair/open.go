package repair

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

// fenceTimeout keeps a silent shard from holding up the scan.
const fenceTimeout = 2 * time.Second

// fenceDamaged forces the fences of the open slabs that have lost a copy, so that the reclaimer closes them and a later
// scan can repair them. Their writer may be dead, and its leases lapse only under leaders that last. Their length
// must come from the shards, as usual: the copies are just what is in doubt.
func (s *scan) fenceDamaged(ctx context.Context, checked []checkedSlab) {
	var shared []*catalog.Slab
	fences := make([]meta.ShardCommands, s.Meta.Shards())
	for _, p := range checked {
		if p.slab.State != catalog.SlabState_SLAB_STATE_OPEN || len(p.bad) == 0 {
			continue
		}
		if p.slab.Kind != catalog.SlabKind_SLAB_KIND_PACK {
			shared = append(shared, p.slab)
		}
		fence := &catalog.Fence{Slab: p.slab.Id, Writer: p.slab.Writer, Serial: p.slab.Serial, Forced: true}
		for _, shard := range p.slab.ReferringShards(len(fences)) {
			to := &fences[shard-1]
			to.Shard, to.Commands = shard, append(to.Commands, &catalog.Command{Kind: &catalog.Command_Fence{Fence: fence}})
		}
	}
	s.Stop(ctx, shared) // A gateway that is alive then moves on, and does not have one write after another refused.
	ctx, cancel := s.Runtime.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	// The next scan tries again.
	s.Meta.CommitAll(ctx, slices.DeleteFunc(fences, func(to meta.ShardCommands) bool { return to.Commands == nil }))
}
