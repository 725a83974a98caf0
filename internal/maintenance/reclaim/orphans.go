package reclaim

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// A store's round asks every shard. So the more stores there are, the longer each pauses.
	shortestOrphanPause = 20 * time.Second
	orphanPausePerStore = 200 * time.Millisecond
	longestOrphanPause  = 80 * time.Second
	// orphanSweepTimeout bounds the comparing of inventory digests, and each question about a page of copies.
	orphanSweepTimeout = 20 * time.Second
	// A round has listed copies read for at most rotCheckTime, as orphans wait behind that.
	rotCheckTime    = 15 * time.Second
	rotChecksAtOnce = 8

	// longestOrphanCopyLife holds for any number of copies: a round that a fault spoils, a
	// pause, and one that finds the orphan. Only the orphans themselves take longer.
	longestOrphanCopyLife = 2*orphanSweepTimeout + longestOrphanPause + time.Second + 2*orphanSweepTimeout + 2*rotCheckTime

	_ = uint64(10*time.Minute/3 - longestOrphanCopyLife) // Asserts that the promised ten minutes have slack.
)

// StoreSweeper finds a store's orphans: copies whose deletion it missed, that an
// old disk brought back, or that a paused writer made too late. Each shows in a
// bin in which the store's inventory digest is not the shard's, and only those are asked about.
type StoreSweeper struct {
	Runtime task.Runtime
	Meta    *meta.Client
	Stores  store.Client
	Logger  *slog.Logger
	// Name and Inventory are the store's.
	Name      string
	Inventory store.Inventory
}

// Run sweeps until ctx ends.
func (s StoreSweeper) Run(ctx context.Context) {
	for task.Sleep(ctx, s.Runtime, time.Second) {
		// After a power cut, all stores would otherwise keep calling all shards until those are back.
		if !s.Meta.InTouch() {
			continue
		}
		if err := s.round(ctx); err != nil {
			s.Logger.Debug("the sweep for orphans is incomplete", "cause", err)
		}
		stores := s.Meta.Roster().Count(config.Store)
		pause := min(max(time.Duration(stores)*orphanPausePerStore, shortestOrphanPause), longestOrphanPause)
		task.Sleep(ctx, s.Runtime, pause-task.Jitter(s.Runtime, pause/4))
	}
}

// round ends at a page that fails. The next leaves out a shard that is down.
func (s StoreSweeper) round(ctx context.Context) error {
	doubtful, silence := s.compare(ctx)
	if len(doubtful) == 0 {
		return silence
	}
	var page []slab.ID
	checkUntil := s.Runtime.Elapsed() + rotCheckTime
	for id := range s.Inventory.Copies() {
		if bins := doubtful[entry.ShardOf(id.Slab)]; bins == nil || !bins.Has(id.Slab) {
			continue
		}
		if page = append(page, id); len(page) == catalog.MaxPage {
			if err := s.sweep(ctx, page, checkUntil); err != nil {
				return err
			}
			page = nil
		}
	}
	return errors.Join(silence, s.sweep(ctx, page, checkUntil))
}

// compare returns the bins that differ, by shard, for the shards that answer.
func (s StoreSweeper) compare(ctx context.Context) (map[uint32]*entry.BinSet, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, orphanSweepTimeout)
	defer cancel()
	homes := slices.DeleteFunc(s.Inventory.Homes(), func(home uint32) bool { return home < 1 || int(home) > s.Meta.Shards() })
	differences, errs := make([]entry.BinSet, len(homes)), make([]error, len(homes))
	task.Each(s.Runtime, len(homes), len(homes), func(i int) {
		answer, askErr := s.Meta.Ask(ctx, homes[i], catalog.InventoryDigestQuery(s.Name))
		held, diskErr := s.Inventory.InventoryDigest(homes[i])
		if errs[i] = errors.Join(askErr, diskErr); errs[i] == nil {
			differences[i] = held.Differences(new(entry.InventoryDigestOf(answer.InventoryDigest.GetSums())))
		}
	})
	doubtful := map[uint32]*entry.BinSet{}
	for i, home := range homes {
		if !differences[i].Empty() {
			doubtful[home] = &differences[i]
		}
	}
	return doubtful, errors.Join(errs...)
}

// sweep deletes a copy only on its home shard's word. Silence deletes nothing, and
// neither does a digest that differs.
func (s StoreSweeper) sweep(ctx context.Context, copies []slab.ID, checkUntil time.Duration) error {
	asking, cancel := s.Runtime.WithTimeout(ctx, orphanSweepTimeout)
	defer cancel()
	records, err := s.Meta.Slabs(asking, slabsOf(copies))
	orphans := slices.DeleteFunc(copies, func(held slab.ID) bool { return !records.Disowns(held.Slab, held.Copy) })
	needy := s.lackingCopies(asking, records, slabsOf(orphans))
	for _, id := range s.rotten(ctx, records, needy, checkUntil) {
		needy[id] = true
	}
	orphans = slices.DeleteFunc(orphans, func(held slab.ID) bool {
		return needy[held.Slab] && !s.hasSoundSuccessor(ctx, records.Found[held.Slab], held)
	})
	if len(orphans) == 0 {
		return err
	}
	s.Logger.Info("deleting orphaned copies", "count", len(orphans))
	byHome := map[uint32][]slab.ID{}
	for _, held := range orphans {
		byHome[entry.ShardOf(held.Slab)] = append(byHome[entry.ShardOf(held.Slab)], held)
	}
	for _, home := range slices.Sorted(maps.Keys(byHome)) {
		err = errors.Join(err, s.Inventory.Delete(ctx, records.Timelines[home], byHome[home]))
	}
	return err
}

// lackingCopies tells which live slabs are not seen to have all their listed copies. A copy of
// such a slab that was replaced while this store was away may be the last, and repair will look for it.
func (s StoreSweeper) lackingCopies(ctx context.Context, records meta.SlabRecords, ids []uint64) map[uint64]bool {
	var live []*catalog.Slab
	for _, id := range slices.Compact(ids) {
		if records.Found[id].Final() {
			live = append(live, records.Found[id])
		}
	}
	if len(live) == 0 {
		return nil
	}
	lacking, full := map[uint64]bool{}, s.Inventory.Usage().Full
	for i, infos := range (inventory.Checker{Runtime: s.Runtime, Meta: s.Meta, Stores: s.Stores}).Copies(ctx, live) {
		record, wanted := live[i], len(infos)
		if full { // Repair may need the room here, so a slab that can spare a listed copy has enough.
			wanted = record.Code.Needed() + 1
		}
		whole := slices.DeleteFunc(infos, func(info *store.CopyInfo) bool { return !info.GetPresent() || info.SizeBytes < record.Length })
		lacking[record.Id] = len(whole) < wanted || records.Suspect[record.Id]
	}
	return lacking
}

// rotten has the listed copies read of the slabs that seem to lack none, and returns those of which too few prove sound.
// A slab for which time runs out is judged by the lengths of its copies, or a store that was long away would not get its room back.
func (s StoreSweeper) rotten(ctx context.Context, records meta.SlabRecords, lacking map[uint64]bool, until time.Duration) []uint64 {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(lacking)), func(id uint64) bool { return lacking[id] })
	if len(ids) == 0 || s.Runtime.Elapsed() >= until {
		return nil
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, until-s.Runtime.Elapsed())
	defer cancel()
	task.Each(s.Runtime, len(ids), rotChecksAtOnce, func(i int) {
		if !s.isRotten(ctx, records.Found[ids[i]]) {
			ids[i] = 0
		}
	})
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 })
}

func (s StoreSweeper) isRotten(ctx context.Context, record *catalog.Slab) bool {
	sound, damaged := 0, false
	for _, listed := range record.Copies {
		if ctx.Err() != nil {
			break
		}
		err := s.Stores.Verify(ctx, s.Meta.Roster().Node(listed.Store).Target(), inventory.Shape(record, listed))
		if err == nil {
			sound++
		}
		if sound == record.Code.Needed() {
			return false
		}
		damaged = damaged || errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrMissing)
	}
	return damaged || ctx.Err() == nil
}

// hasSoundSuccessor reports whether this store has a listed copy with the same bytes as a replaced one, which then adds nothing.
func (s StoreSweeper) hasSoundSuccessor(ctx context.Context, record *catalog.Slab, replaced slab.ID) bool {
	return slices.ContainsFunc(record.Copies, func(listed *catalog.Copy) bool {
		return listed.Store == s.Name && entry.FragmentOf(listed.Id) == entry.FragmentOf(replaced.Copy) &&
			s.Inventory.IsSound(ctx, inventory.Shape(record, listed))
	})
}

func slabsOf(copies []slab.ID) []uint64 {
	ids := make([]uint64, len(copies))
	for i, held := range copies {
		ids[i] = held.Slab
	}
	return ids
}
