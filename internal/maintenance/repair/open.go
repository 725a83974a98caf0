package repair

import (
	"context"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// closeDamaged closes the open slabs that have lost a copy, so that the next scan can repair them. Their writer may
// be dead, and its leases lapse only under leaders that last. The fences follow, and only the deletion waits for them.
// A pack slab needs only this shard's fence, so that is forced, and the reclaimer closes it as usual.
func (s *scan) closeDamaged(ctx context.Context, checked []checkedSlab) {
	var open []*catalog.Slab
	var commands []*catalog.Command
	for _, p := range checked {
		switch slab := p.slab; {
		case slab.State != catalog.SlabState_SLAB_STATE_OPEN || len(p.bad) == 0:
		case slab.Kind == catalog.SlabKind_SLAB_KIND_PACK:
			fence := &catalog.Fence{Slab: slab.Id, Writer: slab.Writer, Serial: slab.Serial, Forced: true}
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_Fence{Fence: fence}})
		default:
			open = append(open, slab)
		}
	}
	for i, length := range s.Measure(ctx, open) {
		if length != nil {
			closing := &catalog.CloseSlab{Slab: open[i].Id, SilentShards: open[i].ReferringShards(s.Meta.Shards()), MeasuredLength: length}
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_CloseSlab{CloseSlab: closing}})
		}
	}
	_, _ = s.Meta.DoEach(ctx, s.shard, commands) // The next scan tries again.
}
