package repair

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/slab"
)

// mostShortRestripes is how many stripes of a shard are emptied at a time for lack of a
// store that may yet return. So an outage rewrites what it lasts for, not all cold data.
const mostShortRestripes = 64

// mostWantedRestripes bounds those among which a scan chooses.
const mostWantedRestripes = 16 * mostShortRestripes

const roomTimeout = 5 * time.Second

// restripePlan finds, in one scan, the stripes for which too few stores are left. The
// repacker moves their files into a narrower code, and then the slabs are deleted.
type restripePlan struct {
	dead func(store string) bool
	// The widest codes that there are stores for: after the drains, and without the dead stores.
	afterDrains, afterLosses entry.Code
	// wanted are those that still have live bytes, but for a drain's.
	wanted []wantedRestripe
	// shortLeft is how many more of them may be under way.
	shortLeft int
	// count is how many were wanted, and unfit how many of the most urgent have no room.
	count, unfit int64
}

type wantedRestripe struct {
	slab uint64
	// spares is how many more fragments it can lose.
	spares int
	hold   *catalog.Hold
	// damaged says that some of its bytes may never move.
	damaged bool
}

func (r *Repairer) planRestripes(ctx context.Context, current *roster.Roster) restripePlan {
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
	s.shortLeft = mostShortRestripes
	return s
}

// copiesFit reports whether the stores that are up are known to have the room for all stripes as copies.
func (r *Repairer) copiesFit(ctx context.Context, current *roster.Roster) bool {
	ctx, cancel := r.Runtime.WithTimeout(ctx, roomTimeout)
	defer cancel()
	var striped atomic.Int64
	err := r.Meta.EachShard(func(shard uint32) error {
		answer, err := r.Meta.Ask(ctx, shard, catalog.SummaryQuery())
		striped.Add(answer.GetSummary().GetStripedBytes())
		return err
	})
	var room int64
	up := r.roomOnStores(ctx, current)
	for _, bytes := range up {
		room += bytes
	}
	// Stripes take half as much again as their bytes, and those stores get back their share of that.
	freed := striped.Load() * 3 / 2 / int64(current.Count(config.Store)) * int64(len(up))
	return err == nil && placement.Copies*striped.Load()-freed <= room
}

// roomOnStores asks the stores that take slabs. One that does not answer has none.
func (r *Repairer) roomOnStores(ctx context.Context, current *roster.Roster) map[string]int64 {
	ctx, cancel := r.Runtime.WithTimeout(ctx, roomTimeout)
	defer cancel()
	up := slices.DeleteFunc(current.WithRole(config.Store), func(n *roster.Node) bool { return !placement.TakesSlabs(n) })
	free, room := make([]int64, len(up)), map[string]int64{}
	task.Each(r.Runtime, len(up), len(up), func(i int) {
		if answer, err := r.Stores.InventoryDigest(ctx, up[i].Target(), 1); err == nil {
			free[i] = max(answer.FreeBytes-slab.KeptBytes(answer.TotalBytes), 0)
		}
	})
	for i, n := range up {
		room[n.Name] = free[i]
	}
	return room
}

// byDrain takes the slabs on a draining store.
func (r *restripePlan) byDrain(slabs []*catalog.Slab) (commands []*catalog.Command) {
	for _, slab := range slabs {
		if slab.Code > r.afterDrains && slab.Final() {
			commands = append(commands, restripe(slab.Id))
		}
	}
	return commands
}

// restripeByLoss takes the stripes that lack a fragment for which no store is left. One that has none
// to spare does not wait either for room on the stores that could complete it.
func (s *scan) restripeByLoss(ctx context.Context, slabs []checkedSlab) {
	var wanted []wantedRestripe
	current := s.plan.roster
	withRoom := s.restripes.afterLosses
	if placement.AnyFull(current) {
		withRoom = placement.LastingCode(current, func(store string) bool { return s.dead(store) || current.Node(store).Disk == roster.Disk_DISK_FULL })
	}
	for _, p := range slabs {
		tooWide := p.slab.Code > s.restripes.afterLosses || p.slab.Code > withRoom && p.failuresTolerated() <= 0 && !s.hasTarget(p)
		if tooWide && p.repairable() && slices.ContainsFunc(p.slab.Stores(), s.dead) {
			wanted = append(wanted, wantedRestripe{slab: p.slab.Id, spares: p.failuresTolerated()})
		}
	}
	s.wantRestripes(ctx, wanted)
}

// byRacks takes slabs that would be lost with one rack or zone. A stripe from the time when there was
// only one may be too wide for the others, and then no move of fragments can save it.
func (r *restripePlan) byRacks(slabs []*catalog.Slab) (wanted []wantedRestripe) {
	for _, slab := range slabs {
		if slab.Code > r.afterLosses {
			wanted = append(wanted, wantedRestripe{slab: slab.Id, spares: slab.Code.FailuresTolerated()})
		}
	}
	return wanted
}

// byMarks takes whole slabs that rest on marked folders. If a stripe needs more fragments than the unmarked
// stores can take, no move of fragments can save it either. With no unmarked store at all, no repack can.
func (r *restripePlan) byMarks(current *roster.Roster, slabs []*catalog.Slab) (wanted []wantedRestripe) {
	anchored := func(code entry.Code) bool { return placement.HasLastingAnchors(current, code, r.dead) }
	for _, slab := range slabs {
		if slab.Code.Striped() && !anchored(slab.Code) && anchored(entry.Code_CODE_COPIES) {
			wanted = append(wanted, wantedRestripe{slab: slab.Id, spares: slab.Code.FailuresTolerated()})
		}
	}
	return wanted
}

// wantRestripes leaves out the stripes that have been emptied. A reader may keep those for hours.
func (s *scan) wantRestripes(ctx context.Context, stripes []wantedRestripe) {
	if len(stripes) == 0 {
		return
	}
	ids := &catalog.SlabIDs{}
	for _, stripe := range stripes {
		ids.Ids = append(ids.Ids, stripe.slab)
	}
	// Only its home shard holds a stripe.
	answers, err := s.Meta.AskAll(ctx, s.shard, []*catalog.Query{{Kind: &catalog.Query_Holds{Holds: ids}}, {Kind: &catalog.Query_Slabs{Slabs: ids}}})
	if err != nil {
		return // The next scan tries again.
	}
	holds, plan := map[uint64]*catalog.Hold{}, &s.restripes
	for _, hold := range answers[0].Holds {
		holds[hold.Slab] = hold
	}
	for _, stripe := range stripes {
		known := slices.ContainsFunc(plan.wanted, func(other wantedRestripe) bool { return other.slab == stripe.slab })
		if stripe.hold = holds[stripe.slab]; stripe.hold.GetLiveBytes() > 0 && !known {
			stripe.damaged = slices.Contains(answers[1].Suspects, stripe.slab)
			plan.wanted, plan.count = append(plan.wanted, stripe), plan.count+1
		}
	}
	// Those that are under way must count again, so the order is the same in each scan.
	slices.SortFunc(plan.wanted, func(a, b wantedRestripe) int {
		return cmp.Or(cmp.Compare(a.spares, b.spares), cmp.Compare(a.slab, b.slab))
	})
	plan.wanted = plan.wanted[:min(len(plan.wanted), mostWantedRestripes)]
}

// beginRestripes has the most endangered stripes emptied, as far as their bytes fit. Copies take twice
// the room of stripes, so a stripe with a fragment to spare becomes copies only if all could, and no store is full.
func (s *scan) beginRestripes(ctx context.Context) {
	plan, current := &s.restripes, s.plan.roster
	if len(plan.wanted) == 0 {
		return
	}
	code, forecast := min(placement.RepackCode(current), plan.afterLosses), placement.NewForecast(current, s.roomOnStores(ctx, current))
	cheap := code.Striped() || !placement.AnyFull(current) && s.copiesFit(ctx, current)
	var commands []*catalog.Command
	for wanted := plan.wanted; plan.shortLeft > 0 && len(wanted) > 0; wanted = wanted[1:] {
		stripe, hold := wanted[0], wanted[0].hold
		if stripe.spares > 0 && !cheap || !forecast.Add(code, hold.LiveLength()*int64(hold.Code.Needed())/int64(code.Needed())) {
			plan.unfit++
		} else if !hold.MustEvacuate {
			commands, plan.shortLeft = append(commands, restripe(stripe.slab)), plan.shortLeft-1
		} else if !stripe.damaged {
			plan.shortLeft--
		}
	}
	_, _ = s.Meta.DoAll(ctx, s.shard, commands) // The next scan tries again.
}

func restripe(slab uint64) *catalog.Command {
	return &catalog.Command{Kind: &catalog.Command_EvacuateSlab{EvacuateSlab: slab}}
}
