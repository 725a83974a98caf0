package repair

import (
	"cmp"
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// slabsAtOnce bounds one call to a store, and one commit.
const slabsAtOnce = 256

// scan is one comparison of a shard with the stores. Its work grows with the copies
// that are in doubt or have to move, and not with the others.
type scan struct {
	*Repairer
	shard uint32
	// examined holds, by store, the bins whose slabs were examined. All other slabs are whole.
	examined  map[string]*entry.BinSet
	restripes restripePlan
	// gathered are slabs of several stores that wait for one visit, as each visit may ask every shard and commit in it.
	gathered []*catalog.Slab
	// shardSilent says that open slabs cannot be examined. Each further try would wait for the shard again.
	shardSilent bool
	// passedOver are the open slabs that were met since.
	passedOver []*catalog.Slab

	underReplicated, unreadable                int64
	rackBound, zoneBound, unanchored, awaiting int64
	waiting                                    waitingList
	plan                                       *movePlan
}

func (r *Repairer) scan(ctx context.Context, shard uint32, rackScannedTo uint64) (*scan, error) {
	plan, err := r.beginPlan(ctx, shard)
	if err != nil {
		return nil, err
	}
	stores := plan.roster.WithRole(config.Store)
	for _, name := range plan.roster.CordonedStores() {
		if plan.roster.Gone(name) { // If its loss was accepted, records still list it.
			stores = append(stores, &roster.Node{Name: name, Down: true})
		}
	}
	comparisons, err := r.Compare(ctx, shard, stores)
	if err != nil {
		return nil, err
	}
	r.suspectDamaged(ctx, shard, stores, comparisons)
	s := &scan{Repairer: r, shard: shard, examined: map[string]*entry.BinSet{}, plan: plan, restripes: r.planRestripes(ctx, plan.roster)}
	var differing []inventory.StoreBins
	for i, node := range stores {
		// A zone has a part of every slab, and reading all their records would hold up the repairs that cannot wait.
		if bins := comparisons[i].DifferingBins; !bins.Empty() && !r.awaits(node.Name) {
			differing = append(differing, inventory.StoreBins{Store: node.Name, Bins: bins})
		}
	}
	if err := s.examineBins(ctx, differing); err != nil {
		return nil, err
	}
	s.visitGathered(ctx)
	for _, node := range stores {
		if err := cmp.Or(s.planDrain(ctx, node), s.planGiving(ctx, node.Name)); err != nil {
			return nil, err
		}
	}
	err = s.rackScan(ctx, rackScannedTo)
	s.visitPassedOver(ctx)
	s.beginRestripes(ctx)
	s.waiting.order()
	plan.order()
	return s, err
}

// examineBins gathers each slab once, although it may differ on several stores.
func (s *scan) examineBins(ctx context.Context, differing []inventory.StoreBins) error {
	return s.EachPageIn(ctx, s.shard, differing, func(on inventory.StoreBins, slabs []*catalog.Slab) error {
		delete(s.examined, on.Store) // Its own earlier pages do not cover this one.
		if slabs = slices.DeleteFunc(slabs, s.wasExamined); len(s.gathered)+len(slabs) > slabsAtOnce {
			s.visitGathered(ctx)
		}
		s.gathered, s.examined[on.Store] = append(s.gathered, slabs...), &on.Bins
		return nil
	})
}

func (s *scan) visitGathered(ctx context.Context) {
	if len(s.gathered) > 0 {
		s.visit(ctx, s.gathered)
		s.gathered = nil
	}
}

func (s *scan) wasExamined(slab *catalog.Slab) bool {
	return slices.ContainsFunc(slab.Stores(), func(store string) bool { return s.examined[store] != nil && s.examined[store].Has(slab.Id) })
}

func (s *scan) visit(ctx context.Context, slabs []*catalog.Slab) {
	s.abandonUnfinished(ctx, s.shard, slabs)
	if s.shardSilent {
		s.passedOver = append(s.passedOver, slices.DeleteFunc(slices.Clone(slabs), (*catalog.Slab).Final)...)
		slabs = slices.DeleteFunc(slabs, func(slab *catalog.Slab) bool { return !slab.Final() })
	}
	s.check(ctx, slabs)
}

// visitPassedOver does for open slabs what takes no answer from other shards. Those that only this shard
// may name are examined as ever. The others are doubted, so that the running shards refuse late commits.
func (s *scan) visitPassedOver(ctx context.Context) {
	var own, doubted []*catalog.Slab
	for slabs := range slices.Chunk(s.passedOver, slabsAtOnce) {
		for i, infos := range s.Copies(ctx, slabs) {
			if slab := slabs[i]; slices.Equal(slab.ReferringShards(s.Meta.Shards()), []uint32{s.shard}) {
				own = append(own, slab)
			} else if slab.State == catalog.SlabState_SLAB_STATE_OPEN && s.mayHaveLostChunks(slab, infos) {
				doubted = append(doubted, slab)
			}
		}
	}
	for slabs := range slices.Chunk(own, slabsAtOnce) {
		s.check(ctx, slabs)
	}
	for slabs := range slices.Chunk(doubted, slabsAtOnce) {
		s.refuseLateCommits(ctx, slabs) // The silence already counts against the shard's health.
	}
}

// check counts what slabs lack, and plans their repairs and moves.
func (s *scan) check(ctx context.Context, slabs []*catalog.Slab) {
	checked, open, err := s.examine(ctx, slabs)
	s.underReplicated += open.unanswered
	if len(open.slabs) > 0 && !s.refuseLateCommits(ctx, open.slabs) {
		s.underReplicated++
	} else if len(open.slabs) > 0 && err == nil {
		// A commit may have come between the look and the fence.
		checked = slices.DeleteFunc(checked, func(p checkedSlab) bool { return slices.Contains(open.slabs, p.slab) })
		var again []checkedSlab
		again, _, err = s.examine(ctx, open.slabs)
		checked = append(checked, again...)
	}
	if err != nil {
		s.shardSilent = true
		s.underReplicated++ // Nobody can tell that they are whole, but the others need not wait for a shard that is down.
	}
	s.fenceDamaged(ctx, checked)
	s.restripeByLoss(ctx, checked)
	for _, p := range checked {
		if p.good < len(p.slab.Copies) {
			s.underReplicated++
		}
		if p.slab.Final() && s.wholeButForZones(p) {
			s.plan.consider(p.slab)
		}
		if p.failuresTolerated() < 0 {
			s.unreadable++
			if p.partial && p.slab.Final() {
				s.suspect(ctx, p.slab)
			}
		}
		// Those that have nowhere to go must not fill the list.
		if p.repairable() && s.hasTarget(p) {
			s.waiting.add(p)
		}
	}
}

func (s *scan) hasTarget(p checkedSlab) bool {
	return slices.ContainsFunc(p.bad, func(bad *catalog.Copy) bool { return s.target(p.slab, bad) != "" })
}

// abandonUnfinished gives up the copies that earlier repairs reserved and never
// put in place. A store keeps such a copy for as long as it is reserved, and if the
// slab has become whole in another way, no later repair would end that. This
// leader repairs nothing while it scans.
func (r *Repairer) abandonUnfinished(ctx context.Context, shard uint32, slabs []*catalog.Slab) {
	var commands []*catalog.Command
	for _, slab := range slabs {
		if slab.Pending != nil {
			abandon := &catalog.AbandonCopy{Slab: slab.Id, Copy: slab.Pending.Id}
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_AbandonCopy{AbandonCopy: abandon}})
		}
	}
	_, _ = r.Meta.DoAll(ctx, shard, commands) // The next scan tries again.
}
