package repair

import (
	"context"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// closeDamaged closes the open slabs that have lost a copy, so that the next scan can repair them. Their writer may
// be dead, and its leases lapse only under leaders that last. The fences follow, and only the deletion waits for them.
// A pack slab must wait, because closing it also frees what was not committed.
func (s *scan) closeDamaged(ctx context.Context, checked []checkedSlab) {
	var open []*catalog.Slab
	for _, p := range checked {
		if p.slab.State == catalog.SlabState_SLAB_STATE_OPEN && p.slab.Kind != catalog.SlabKind_SLAB_KIND_PACK && len(p.bad) > 0 {
			open = append(open, p.slab)
		}
	}
	var commands []*catalog.Command
	for i, length := range s.Measure(ctx, open) {
		if length != nil {
			closing := &catalog.CloseSlab{Slab: open[i].Id, SilentShards: open[i].ReferringShards(s.Meta.Shards()), MeasuredLength: length}
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_CloseSlab{CloseSlab: closing}})
		}
	}
	_, _ = s.Meta.DoEach(ctx, s.shard, commands) // The next scan tries again.
}
