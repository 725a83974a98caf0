package repair

import (
	"context"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// The second half of a scan finds what to move among the slabs whose inventory
// digests agree. It reads their records, and asks no store.

// rackScanPages is how many pages of records a scan reads in search of crowded racks.
const rackScanPages = 16

// planDrain goes through all that is on a draining store, as its copies must be counted. That includes the kept ones,
// which may be the last honest ones. If they cannot be compared, a gateway verifies the listed ones.
func (s *scan) planDrain(ctx context.Context, store *roster.Node) error {
	if !store.Draining() {
		return nil
	}
	left := Remainder{Store: store.Name, DrainedAt: store.DrainedAt}
	err := s.EachPageOn(ctx, s.shard, store.Name, entry.AllBins(), func(slabs []*catalog.Slab) error {
		left.Copies += int64(len(slabs))
		_, _ = s.Meta.DoAll(ctx, s.shard, s.restripes.byDrain(slabs)) // The next scan tries again.
		s.considerWhole(slabs)
		return nil
	})
	if err == nil { // Only now, as a listed copy may have become a kept one meanwhile.
		err = s.EachPageOfKeeping(ctx, s.shard, func(slabs []*catalog.Slab) error {
			for _, slab := range slabs {
				if slab.KeepsOn(func(name string) bool { return name == store.Name }) {
					left.Copies, left.Kept = left.Copies+1, left.Kept+1
				}
			}
			return nil
		})
	}
	s.plan.remainders = append(s.plan.remainders, left)
	return err
}

// planGiving goes through what a store gives in this round of rebalancing.
func (s *scan) planGiving(ctx context.Context, store string) error {
	bins := s.plan.round.GivingBins(store, s.shard)
	if bins.Empty() {
		return nil
	}
	return s.EachPageOn(ctx, s.shard, store, bins, func(slabs []*catalog.Slab) error {
		if s.considerWhole(slabs); s.plan.cutShort && s.plan.hasItsShare(store) {
			return inventory.ErrEnough
		}
		return nil
	})
}

// rackScan goes through all records, a few pages at a time, for the slabs that crowd a rack or a zone, wait for one, or rest on marked folders:
// a shard knows none of these, and so cannot find those. A round of two million takes about an hour.
func (s *scan) rackScan(ctx context.Context, after uint64) error {
	pages := 0
	return s.EachPageAfter(ctx, s.shard, after, func(slabs []*catalog.Slab) error {
		s.considerWhole(s.setAsideAwaiting(ctx, slabs))
		unanchored := s.countUnanchored(slabs)
		bound, toRacks, toZones := boundSlabs(s.plan.roster, slabs)
		s.rackBound, s.zoneBound = s.rackBound+toRacks, s.zoneBound+toZones
		s.wantRestripes(ctx, append(s.restripes.byRacks(bound), s.restripes.byMarks(s.plan.roster, unanchored)...))
		if pages++; pages < rackScanPages || len(slabs) == 0 {
			return nil
		}
		s.plan.rackScannedTo = slabs[len(slabs)-1].Id
		return inventory.ErrEnough
	})
}

// countUnanchored counts the slabs that rest on marked folders, and returns those of them that are whole and may be rewritten now.
func (s *scan) countUnanchored(slabs []*catalog.Slab) (whole []*catalog.Slab) {
	for _, slab := range slabs {
		// The slab of an unfinished upload holds nothing that was acknowledged, and cannot be moved.
		if !slab.Final() && slab.Kind != catalog.SlabKind_SLAB_KIND_STAGING || !placement.RestsOnEmptied(s.plan.roster, slab.Code, slab.Stores()) {
			continue
		}
		if s.unanchored++; slab.Final() && !s.wasExamined(slab) && !s.plan.zoneAway {
			whole = append(whole, slab)
		}
	}
	return whole
}

func (s *scan) considerWhole(slabs []*catalog.Slab) {
	for _, slab := range slabs {
		if slab.Final() && !s.wasExamined(slab) {
			s.plan.consider(slab)
		}
	}
}
