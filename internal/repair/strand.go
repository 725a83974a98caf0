package repair

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/placement"
	"fernhill.example/quarry/internal/roster"
)

// evacuateStranded has the repacker empty the stripes that a drain leaves too few
// stores for. Their files go into a narrower code, and then the slabs are deleted.
// Without a drain, a store that is down strands nothing: that would rewrite all cold data twice.
func (r *Repairer) evacuateStranded(ctx context.Context, shard uint32, current *roster.Roster, slabs []*catalog.Slab) {
	lasting := placement.LastingCode(current, r.lost)
	draining := func(held *catalog.Copy) bool { return current.Node(held.Store).Draining() }
	var commands []*catalog.Command
	for _, slab := range slabs {
		if slab.Code > lasting && slab.Final() && slices.ContainsFunc(slab.Copies, draining) {
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_StrandSlab{StrandSlab: slab.Id}})
		}
	}
	_, _ = r.Meta.DoAll(ctx, shard, commands) // The next survey tries again.
}
