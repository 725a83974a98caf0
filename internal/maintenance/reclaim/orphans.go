package reclaim

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/placement"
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
	// rotCheckTimeout bounds the reading of one listed copy.
	rotCheckTimeout = 5 * time.Minute
	rotChecksAtOnce = 8
	// replacedAtOnce keeps the time short between the check of a slab and the deletion that rests on it.
	replacedAtOnce = 64
	// copiesPerTurn of one shard are looked at before those of the next, and deleted in one go.
	copiesPerTurn = 64

	// longestOrphanCopyLife holds for any number of copies: a round that a fault spoils, a
	// pause, and one that finds the orphan. Only younger orphans go before it.
	longestOrphanCopyLife = 2*orphanSweepTimeout + longestOrphanPause + time.Second + 2*orphanSweepTimeout

	_ = uint64(10*time.Minute/3 - longestOrphanCopyLife) // Asserts that the promised ten minutes have slack.
)

// errMoreOrphans ends a round that has been deleting for long, so that the next can find younger orphans.
var errMoreOrphans = errors.New("more orphans are left")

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
	var checking atomic.Bool
	checked := task.Start(s.Runtime, func() (struct{}, error) { return struct{}{}, nil })
	defer func() { _, _ = checked.Result() }()
	// After a power cut, the sweeps of all stores would come together, and just when the clients' retries do.
	task.Sleep(ctx, s.Runtime, shortestOrphanPause/2-task.Jitter(s.Runtime, shortestOrphanPause/4))
	for task.Sleep(ctx, s.Runtime, time.Second) {
		// After a power cut, all stores would otherwise keep calling all shards until those are back.
		if !s.Meta.InTouch() {
			continue
		}
		replaced, err := s.round(ctx)
		if err != nil {
			s.Logger.Debug("the sweep for orphans is incomplete", "cause", err)
		}
		// Reading the slabs of those can take hours, and the next rounds do not wait for it.
		if len(replaced) > 0 && checking.CompareAndSwap(false, true) {
			checked = task.Start(s.Runtime, func() (struct{}, error) {
				defer checking.Store(false)
				for some := range slices.Chunk(replaced, replacedAtOnce) {
					if err := s.sweepReplaced(ctx, some); err != nil {
						s.Logger.Debug("the sweep for replaced copies is incomplete", "cause", err)
						break
					}
				}
				return struct{}{}, nil
			})
		}
		if errors.Is(err, errMoreOrphans) {
			continue
		}
		stores := s.Meta.Roster().Count(config.Store)
		pause := min(max(time.Duration(stores)*orphanPausePerStore, shortestOrphanPause), longestOrphanPause)
		task.Sleep(ctx, s.Runtime, pause-task.Jitter(s.Runtime, pause/4))
	}
}

// round ends at a page that fails. The next leaves out a shard that is down.
// It returns the replaced copies of live slabs, which need a closer look.
func (s StoreSweeper) round(ctx context.Context) (replaced []slab.ID, _ error) {
	doubtful, silence := s.compare(ctx)
	if len(doubtful) == 0 {
		return nil, silence
	}
	var deleting time.Duration
	for page := range slices.Chunk(s.youngestFirst(doubtful), catalog.MaxPage) {
		orphans, records, err := s.disowned(ctx, page)
		for _, held := range orphans {
			if records.Found[held.Slab].Final() {
				replaced = append(replaced, held)
			}
		}
		orphans = slices.DeleteFunc(orphans, func(held slab.ID) bool { return records.Found[held.Slab].Final() })
		for some := range slices.Chunk(orphans, copiesPerTurn) {
			if err == nil && deleting > orphanSweepTimeout {
				return replaced, errMoreOrphans
			}
			began := s.Runtime.Elapsed()
			err = errors.Join(err, s.delete(ctx, records, some))
			deleting += s.Runtime.Elapsed() - began
		}
		if err != nil {
			return replaced, errors.Join(silence, err)
		}
	}
	return replaced, silence
}

// youngestFirst returns the copies in the doubtful bins, with the shards taking turns. An aborted repack's are among
// the last that the store got before it lost touch, so they wait for few others, however many it must delete.
func (s StoreSweeper) youngestFirst(doubtful map[uint32]*entry.BinSet) (copies []slab.ID) {
	byHome := map[uint32][]slab.ID{}
	for id := range s.Inventory.Copies() {
		if home := entry.ShardOf(id.Slab); doubtful[home] != nil && doubtful[home].Has(id.Slab) {
			byHome[home] = append(byHome[home], id)
		}
	}
	for homes := slices.Sorted(maps.Keys(byHome)); len(homes) > 0; {
		for _, home := range homes {
			older := max(len(byHome[home])-copiesPerTurn, 0)
			copies, byHome[home] = append(copies, byHome[home][older:]...), byHome[home][:older]
		}
		homes = slices.DeleteFunc(homes, func(home uint32) bool { return len(byHome[home]) == 0 })
	}
	return copies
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

// disowned returns the copies that their home shards disown. Silence deletes nothing, and
// neither does a digest that differs.
func (s StoreSweeper) disowned(ctx context.Context, copies []slab.ID) ([]slab.ID, meta.SlabRecords, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, orphanSweepTimeout)
	defer cancel()
	records, err := s.Meta.Slabs(ctx, slabsOf(copies))
	return slices.DeleteFunc(copies, func(held slab.ID) bool { return !records.Disowns(held.Slab, held.Copy) }), records, err
}

// sweepReplaced deletes replaced copies whose slabs have proved that they can do without them.
func (s StoreSweeper) sweepReplaced(ctx context.Context, copies []slab.ID) error {
	orphans, records, err := s.disowned(ctx, copies)
	needy := s.lackingCopies(ctx, records, slabsOf(orphans))
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(needy)), func(id uint64) bool { return needy[id] })
	sound := make([]bool, len(ids))
	task.Each(s.Runtime, len(ids), rotChecksAtOnce, func(i int) { sound[i] = s.provesSound(ctx, records.Found[ids[i]]) })
	// The slowest check may have taken many minutes, in which the other slabs can have lost their copies.
	lackingNow := s.lackingCopies(ctx, records, ids)
	for i, id := range ids {
		needy[id] = !sound[i] || lackingNow[id]
	}
	orphans = slices.DeleteFunc(orphans, func(held slab.ID) bool {
		return needy[held.Slab] && !s.hasSoundSuccessor(ctx, records.Found[held.Slab], held)
	})
	return errors.Join(err, s.delete(ctx, records, orphans), ctx.Err())
}

func (s StoreSweeper) delete(ctx context.Context, records meta.SlabRecords, orphans []slab.ID) (err error) {
	if len(orphans) == 0 {
		return nil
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

// lackingCopies tells which live slabs are not seen to have all their listed copies, on folders that will stay. A copy of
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
	ctx, cancel := s.Runtime.WithTimeout(ctx, orphanSweepTimeout)
	defer cancel()
	lacking, full := map[uint64]bool{}, s.Inventory.Usage().Full
	for i, infos := range (inventory.Checker{Runtime: s.Runtime, Meta: s.Meta, Stores: s.Stores}).Copies(ctx, live) {
		record, wanted := live[i], len(infos)
		if full { // Repair may need the room here, so a slab that can spare a listed copy has enough.
			wanted = record.Code.Needed() + 1
		}
		var whole []string
		for j, info := range infos {
			if info.GetPresent() && info.SizeBytes >= record.Length {
				whole = append(whole, record.Copies[j].Store)
			}
		}
		lacking[record.Id] = len(whole) < wanted || records.Suspect[record.Id] ||
			placement.NeedsReplaced(s.Meta.Roster(), record.Code, record.Stores(), whole, s.Name)
	}
	return lacking
}

// provesSound has a slab's listed copies read, until enough of them for a read have proved sound.
func (s StoreSweeper) provesSound(ctx context.Context, record *catalog.Slab) bool {
	sound := 0
	for _, listed := range record.Copies {
		reading, cancel := s.Runtime.WithTimeout(ctx, rotCheckTimeout)
		err := s.Stores.Verify(reading, s.Meta.Roster().Node(listed.Store).Target(), inventory.Shape(record, listed))
		if cancel(); err == nil {
			sound++
		}
		if sound == record.Code.Needed() {
			return true
		}
	}
	return false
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
