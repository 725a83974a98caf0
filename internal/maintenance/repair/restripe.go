package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/slab"
)

// mostShortRestripes is how many stripes of a shard are emptied at a time for lack of a
// store that may yet return. So an outage rewrites what it lasts for, not all cold data.
const mostShortRestripes = 64

const roomTimeout = 5 * time.Second

// restripePlan finds, in one scan, the stripes for which too few stores are left. The
// repacker moves their files into a narrower code, and then the slabs are deleted.
type restripePlan struct {
	dead func(store string) bool
	// The widest codes that there are stores for: after the drains, and without the dead stores.
	afterDrains, afterLosses entry.Code
	shortLeft                int
}

// planRestripes leaves stripes short while a store is low on disk. A narrower code takes
// up to twice the room, and unlike a drain, a loss was not checked for that.
func (r *Repairer) planRestripes(ctx context.Context, current *roster.Roster, comparisons []inventory.Comparison) restripePlan {
	s := restripePlan{
		dead:        r.dead,
		afterDrains: placement.LastingCode(current, r.lost), afterLosses: placement.LastingCode(current, r.dead),
	}
	// A drain was checked for the stores that were up when it began. If others have gone since,
	// stripes stay stripes, unless all would fit as copies: or the drain would lose the room that it needs.
	planned := placement.LastingCode(current, func(string) bool { return false })
	if planned.Striped() && !s.afterDrains.Striped() && slices.ContainsFunc(current.WithRole(config.Store), (*roster.Node).Draining) && !r.copiesFit(ctx, current) {
		s.afterDrains, s.afterLosses = entry.Code_CODE_4_2, entry.Code_CODE_4_2
	}
	if !slices.ContainsFunc(comparisons, func(c inventory.Comparison) bool { return c.LowOnDisk }) {
		s.shortLeft = mostShortRestripes
	}
	return s
}

// copiesFit reports whether the stores that are up are known to have the room for all stripes as copies.
func (r *Repairer) copiesFit(ctx context.Context, current *roster.Roster) bool {
	ctx, cancel := r.Runtime.WithTimeout(ctx, roomTimeout)
	defer cancel()
	var striped, room atomic.Int64
	err := r.Meta.EachShard(func(shard uint32) error {
		answer, err := r.Meta.Ask(ctx, shard, catalog.SummaryQuery())
		striped.Add(answer.GetSummary().GetStripedBytes())
		return err
	})
	stores := current.WithRole(config.Store)
	up := slices.DeleteFunc(slices.Clone(stores), func(n *roster.Node) bool { return !placement.TakesSlabs(n) })
	task.Each(r.Runtime, len(up), len(up), func(i int) {
		if answer, err := r.Stores.InventoryDigest(ctx, up[i].Target(), 1); err == nil {
			room.Add(max(answer.FreeBytes-slab.KeptBytes(answer.TotalBytes), 0))
		}
	})
	// Stripes take half as much again as their bytes, and those stores get back their share of that.
	freed := striped.Load() * 3 / 2 / int64(len(stores)) * int64(len(up))
	return err == nil && placement.Copies*striped.Load()-freed <= room.Load()
}

// byDrain takes the slabs on a draining store.
func (r *restripePlan) byDrain(slabs []*catalog.Slab) (commands []*catalog.Command) {
	for _, slab := range slabs {
		if slab.Code > r.afterDrains && slab.Final() {
			commands = append(commands, restripe(slab))
		}
	}
	return commands
}

// byLoss meets the stripes in the same order in each scan, so those that are still
// being emptied count again.
func (r *restripePlan) byLoss(slabs []checkedSlab) (commands []*catalog.Command) {
	for _, p := range slabs {
		if r.shortLeft > 0 && p.slab.Code > r.afterLosses && p.repairable() && slices.ContainsFunc(p.slab.Stores(), r.dead) {
			commands, r.shortLeft = append(commands, restripe(p.slab)), r.shortLeft-1
		}
	}
	return commands
}

// byRacks takes slabs that would be lost with one rack or zone. A stripe from the time when there was
// only one may be too wide for the others, and then no move of fragments can save it.
func (r *restripePlan) byRacks(slabs []*catalog.Slab) (commands []*catalog.Command) {
	for _, slab := range slabs {
		if r.shortLeft > 0 && slab.Code > r.afterLosses {
			commands, r.shortLeft = append(commands, restripe(slab)), r.shortLeft-1
		}
	}
	return commands
}

// byMarks takes whole slabs that rest on marked folders. If a stripe needs more fragments than the unmarked
// stores can take, no move of fragments can save it either. With no unmarked store at all, no repack can.
func (r *restripePlan) byMarks(current *roster.Roster, slabs []*catalog.Slab) (commands []*catalog.Command) {
	anchored := func(code entry.Code) bool { return placement.HasLastingAnchors(current, code, r.dead) }
	for _, slab := range slabs {
		if r.shortLeft > 0 && slab.Code.Striped() && !anchored(slab.Code) && anchored(entry.Code_CODE_COPIES) {
			commands, r.shortLeft = append(commands, restripe(slab)), r.shortLeft-1
		}
	}
	return commands
}

func restripe(slab *catalog.Slab) *catalog.Command {
	return &catalog.Command{Kind: &catalog.Command_EvacuateSlab{EvacuateSlab: slab.Id}}
}
