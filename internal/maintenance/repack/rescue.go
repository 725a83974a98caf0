package repack

import (
	"cmp"
	"context"
	"errors"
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
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// A rescue moves files out of a slab that repair cannot help. Its swaps are ordinary ones, which touch neither the slab
// nor its record, so a needless rescue wastes only work. It counts as repair, and goes on while repacking is paused.
// There are three kinds of such slabs: those whose repair waits for a stopped shard, those that their
// home has forgotten in an unnoticed rollback, and those that keep a copy on a draining store.
// Nothing else is moved out of a slab whose copies are all there, and prove true when they are read.
const (
	rescuePause = 10 * time.Second
	// shortPatience is how long a slab may lack a copy. With the pauses, that is about the minute that repair waits for a store.
	shortPatience = 45 * time.Second
	// closedPatience lets repair try first with a slab that has a length. A lying store may have made that too long.
	closedPatience = 2 * time.Minute
	// wholePatience is how often slabs that seem to lack nothing are read. No shard scrubs them, or checks what the stores say of them.
	wholePatience = time.Hour
	// afterOutage is how long the watch goes on, so that a shard which was down is looked at too.
	afterOutage = time.Minute
	// routinePause lies between the looks that no outage calls for. A slow upload may name
	// a forgotten slab only after the watch, and a gateway hears of no new timeline.
	routinePause = time.Hour

	// comparePatience is how long a draining store that is up gets for comparing its kept copies.
	comparePatience = 10 * time.Minute
	// keptBytesAtATime bounds the room that a shard's half emptied slabs take.
	keptBytesAtATime = 4 << 30
)

// rescuer is what a repacker or a gateway remembers about rescues. Losing it only costs time.
type rescuer struct {
	*Repacker
	name           string
	next           time.Duration
	outageWatchEnd time.Duration
	drainingSince  map[string]time.Duration
	outages, kept  *task.Jobs[uint32]
	// watches has an entry for each shard, which belongs to that shard's job while one is running.
	watches []outageWatch
	// floors are those that the shards have last shown. restarted is set when one has changed.
	floors    []atomic.Uint64
	restarted atomic.Bool
	// unsure is set for a shard from any restart until a look has found none of its files in a forgotten slab.
	unsure []atomic.Bool
	// routineAt is when all shards are next taken for unsure.
	routineAt time.Duration
}

// outageWatch holds since when a shard's slabs have been beyond repair and unread, and since when they have lacked a copy.
type outageWatch struct{ strandedSince, shortSince map[uint64]time.Duration }

func (r *Repacker) newRescuer(name string) *rescuer {
	return &rescuer{
		Repacker: r, name: name, outages: task.NewJobs[uint32](r.rt), kept: task.NewJobs[uint32](r.rt), watches: make([]outageWatch, r.meta.Shards()+1),
		floors: make([]atomic.Uint64, r.meta.Shards()+1), unsure: make([]atomic.Bool, r.meta.Shards()+1),
		routineAt: r.rt.Elapsed() + routinePause,
	}
}

// noteFloor learns of a shard's new timeline, however short its outage was, and also if this repacker did not run then.
func (r *rescuer) noteFloor(b *meta.Backlog) {
	if int(b.Shard) < len(r.floors) && r.floors[b.Shard].Swap(b.Floor) != b.Floor {
		r.restarted.Store(true)
	}
}

func (r *rescuer) wait() {
	r.outages.Wait()
	r.kept.Wait()
}

// RunRescues is a gateway's part. It sees to the drains, which must end in a cluster
// without a repacker too, and it stands in for the repackers while none is up.
func (r *Repacker) RunRescues(ctx context.Context, name string) {
	rescues := r.newRescuer(name)
	task.Every(ctx, r.rt, rescuePause, func() {
		rescues.watchDrains(ctx)
		if !slices.ContainsFunc(r.meta.Roster().WithRole(config.Repacker), (*roster.Node).Serving) {
			rescues.watchOutages(ctx)
		}
	})
	rescues.wait()
}

// watchDrains starts the work that is due. It sends nothing while no store is draining.
func (r *rescuer) watchDrains(ctx context.Context) {
	uncompared := r.uncomparedStores(r.meta.Roster())
	for shard := uint32(1); len(uncompared) > 0 && int(shard) <= r.meta.Shards(); shard++ {
		if !r.meta.IsDown(shard) && r.hasTurn(r.name, shard) {
			r.kept.Start(shard, func() { r.paced(ctx, shard, func() error { return r.rescueKept(ctx, shard, uncompared) }) })
		}
	}
}

// watchOutagesIfDue is for a caller whose timer is faster than rescuePause.
func (r *rescuer) watchOutagesIfDue(ctx context.Context) {
	if now := r.rt.Elapsed(); now >= r.next {
		r.next = now + rescuePause
		r.watchOutages(ctx)
	}
}

// watchOutages starts the work that is due. Once all shards have been up for some time, that is one look in an hour.
func (r *rescuer) watchOutages(ctx context.Context) {
	now, nodes := r.rt.Elapsed(), r.meta.Roster()
	var running []uint32
	restarted, routine := r.restarted.Swap(false), now >= r.routineAt
	if routine {
		r.routineAt = now + routinePause
	}
	for shard := uint32(1); int(shard) <= r.meta.Shards(); shard++ {
		if restarted { // Its slabs' writers may go on for a moment, so one look is not enough.
			r.outageWatchEnd = now + afterOutage
		}
		if restarted || routine {
			r.unsure[shard].Store(true)
		}
		if r.meta.IsDown(shard) {
			r.outageWatchEnd = now + afterOutage
		} else {
			running = append(running, shard)
		}
	}
	for _, shard := range running {
		if r.outages.Running(shard) {
			continue
		}
		// The owner may be cut off from something, so the next in line watches too, with more patience.
		place, w := rank(nodes, r.name, shard), &r.watches[shard]
		if place > 1 || now >= r.outageWatchEnd && len(w.shortSince) == 0 && !r.unsure[shard].Load() {
			*w = outageWatch{}
			continue
		}
		r.outages.Start(shard, func() {
			r.paced(ctx, shard, func() error { return r.rescueStranded(ctx, shard, w, time.Duration(1+2*place)) })
		})
	}
}

// paced has a long look at a shard followed by as long a pause, since what cannot be moved is looked for again and again.
func (r *Repacker) paced(ctx context.Context, shard uint32, work func() error) {
	began := r.rt.Elapsed()
	err := work()
	r.pauseAfter(ctx, shard, min(r.rt.Elapsed()-began, shortPatience), err)
}

// uncomparedStores returns the draining stores whose kept copies are not worth waiting for.
func (r *rescuer) uncomparedStores(nodes *roster.Roster) (names []string) {
	now, since := r.rt.Elapsed(), map[string]time.Duration{}
	for _, node := range nodes.WithRole(config.Store) {
		if !node.Draining() {
			continue
		}
		if since[node.Name] = cmp.Or(r.drainingSince[node.Name], now); !node.Serving() || now-since[node.Name] >= comparePatience {
			names = append(names, node.Name)
		}
	}
	r.drainingSince = since
	return names
}

// rescueKept goes through a shard's slabs that keep a copy on one of some stores.
func (r *rescuer) rescueKept(ctx context.Context, home uint32, stores []string) (failure error) {
	var batch []*catalog.Slab
	var bytes int64
	leaving := func(name string) bool { return slices.Contains(stores, name) }
	err := inventory.Checker{Runtime: r.rt, Meta: r.meta}.EachPageOfKeeping(ctx, home, func(slabs []*catalog.Slab) error {
		for _, slab := range slabs {
			// A silent shard's files cannot be checked, and the drain waits for that shard in any case.
			if !slab.KeepsOn(leaving) || len(slab.UnfencedShards) > 0 || slices.ContainsFunc(holdersOf(slab), r.meta.IsDown) {
				continue
			}
			if batch, bytes = append(batch, slab), bytes+slab.Length*int64(slab.Code.Needed()); len(batch) == catalog.MaxPage || bytes >= keptBytesAtATime {
				failure = errors.Join(failure, r.settleKept(ctx, home, batch, leaving))
				if batch, bytes = nil, 0; !r.hasTurn(r.name, home) {
					return inventory.ErrEnough
				}
			}
		}
		return nil
	})
	return errors.Join(err, failure, r.settleKept(ctx, home, batch, leaving))
}

// needsKept reports whether a slab would be left to folders that may be wrong ones, however true its proved copies are.
func needsKept(nodes *roster.Roster, slab *catalog.Slab, proved []*catalog.Copy) bool {
	return slab.KeepsOn(func(store string) bool {
		return placement.NeedsReplaced(nodes, slab.Code, slab.Stores(), (&catalog.Slab{Copies: proved}).Stores(), store)
	})
}

func holdersOf(slab *catalog.Slab) []uint32 {
	return slices.DeleteFunc(slices.Clone(slab.Holders), func(shard uint32) bool { return slices.Contains(slab.Released, shard) })
}

// settleKept waives the kept copies of the slabs whose listed ones are true, and empties the other slabs.
// If something cannot be read, its slab stays, and so does the store.
func (r *rescuer) settleKept(ctx context.Context, home uint32, slabs []*catalog.Slab, leaving func(store string) bool) (failure error) {
	if len(slabs) == 0 {
		return nil
	}
	byHolder, copies, asked, nodes := map[uint32][]uint64{}, map[uint64][]*catalog.Copy{}, map[uint64]int{}, r.meta.Roster()
	for _, slab := range slabs {
		copies[slab.Id] = slices.DeleteFunc(slices.Clone(slab.Copies), func(held *catalog.Copy) bool { return !nodes.Node(held.Store).Serving() })
		asked[slab.Id] = len(copies[slab.Id])
		for _, holder := range holdersOf(slab) {
			byHolder[holder] = append(byHolder[holder], slab.Id)
		}
	}
	holders, unreadable := slices.Sorted(maps.Keys(byHolder)), map[uint64]bool{}
	for _, holder := range holders {
		if err := r.verify(ctx, holder, byHolder[holder], copies, unreadable); err != nil {
			return err
		}
	}
	records, err := r.meta.Slabs(ctx, slices.Sorted(maps.Keys(asked)))
	if err != nil {
		return err
	}
	var waivers []*catalog.Command
	toEmpty := map[uint64]bool{}
	for _, slab := range slabs {
		switch unchanged := slices.EqualFunc(slab.Copies, records.Found[slab.Id].GetCopies(), func(a, b *catalog.Copy) bool { return a.Id == b.Id }); {
		case unreadable[slab.Id] || !unchanged: // The next look may fare better.
		// The roster from before the reading counts too: what was read from wrong folders proves nothing once the real disks are back.
		// A rescue anchors its files on a trusted store, or waits for one.
		case needsKept(nodes, slab, copies[slab.Id]) || needsKept(r.meta.Roster(), slab, copies[slab.Id]):
			toEmpty[slab.Id] = true
		// It takes one copy more than a read does, as a forger may show the truth just this once.
		case len(copies[slab.Id]) < asked[slab.Id] || asked[slab.Id] <= slab.Code.Needed():
			toEmpty[slab.Id] = true
		default:
			for _, kept := range slab.Kept {
				if leaving(kept.Store) {
					waivers = append(waivers, &catalog.Command{Kind: &catalog.Command_WaiveCopy{WaiveCopy: &catalog.KeptCopy{Slab: slab.Id, Copy: kept.Id}}})
				}
			}
		}
	}
	if len(waivers) > 0 {
		_, failure = r.meta.DoAll(ctx, home, waivers)
	}
	for _, holder := range holders {
		if doubted := slices.DeleteFunc(byHolder[holder], func(id uint64) bool { return !toEmpty[id] }); len(doubted) > 0 {
			failure = errors.Join(failure, r.rescue(ctx, holder, doubted))
		}
	}
	return failure
}

// rescueStranded looks once at the slabs whose repair may wait for another shard, and empties those that have waited for too long.
func (r *rescuer) rescueStranded(ctx context.Context, shard uint32, w *outageWatch, slowness time.Duration) error {
	var due, unchecked []uint64
	wasUnsure, unsure := r.unsure[shard].Swap(false), false
	now, seen := r.rt.Elapsed(), outageWatch{map[uint64]time.Duration{}, map[uint64]time.Duration{}}
	for after, more := uint64(0), true; more; {
		answer, err := r.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_DependentHolds{DependentHolds: &catalog.Page{After: after}}})
		if err != nil {
			r.unsure[shard].CompareAndSwap(false, wasUnsure || unsure)
			return err
		}
		holds, closed, forgotten, complete := r.stranded(ctx, answer.Holds)
		unsure = unsure || len(forgotten) > 0 || wasUnsure && !complete
		// Like a repair, a rescue needs a whole copy. Without one the stores may all run on old disks, and what
		// was moved to those would be lost when their own come back.
		counts := r.chunks.CountCopies(ctx, holds)
		for _, id := range slices.Sorted(maps.Keys(counts)) {
			seen.strandedSince[id] = cmp.Or(w.strandedSince[id], now)
			if slices.Contains(forgotten, id) { // No repair will ever come. The next in line only gives the owner time.
				if now-seen.strandedSince[id] >= (slowness-1)*shortPatience {
					due = append(due, id)
				}
			} else if counts[id] < placement.Copies {
				patience := shortPatience
				if closed[id] {
					patience = closedPatience
				}
				seen.shortSince[id] = cmp.Or(w.shortSince[id], now)
				if now-seen.shortSince[id] >= slowness*patience {
					due = append(due, id)
				}
			} else if !closed[id] && now-seen.strandedSince[id] >= slowness*wholePatience {
				unchecked = append(unchecked, id)
			}
		}
		after, more = answer.LastId, answer.More
	}
	*w = seen
	r.unsure[shard].CompareAndSwap(false, unsure)
	var err error
	for some := range slices.Chunk(due, catalog.MaxPage) {
		err = errors.Join(err, r.rescue(ctx, shard, some))
	}
	for some := range slices.Chunk(unchecked, catalog.MaxPage) {
		err = errors.Join(err, r.scrub(ctx, shard, some, w))
	}
	return err
}

// scrub reads all copies of some stranded slabs, and empties the slabs that lack a true one.
func (r *rescuer) scrub(ctx context.Context, shard uint32, slabs []uint64, w *outageWatch) error {
	copies := map[uint64][]*catalog.Copy{}
	for _, id := range slabs {
		copies[id] = r.chunks.FindCopies(ctx, id)
	}
	if err := r.verify(ctx, shard, slabs, copies, map[uint64]bool{}); err != nil {
		return err
	}
	var short []uint64
	for _, id := range slabs {
		if len(copies[id]) < placement.Copies {
			short = append(short, id)
		} else {
			delete(w.strandedSince, id)
		}
	}
	if len(short) == 0 {
		return nil
	}
	return r.rescue(ctx, shard, short)
}

// stranded returns the holds on slabs that have no record within reach, or that many shards may
// name and that are not sealed yet. It also tells which of those have a length, which are forgotten, and whether all homes have answered.
func (r *rescuer) stranded(ctx context.Context, holds []*catalog.Hold) (_ []*catalog.Hold, closed map[uint64]bool, forgotten []uint64, complete bool) {
	var ids []uint64
	for _, hold := range holds {
		if !r.meta.IsDown(entry.ShardOf(hold.Slab)) {
			ids = append(ids, hold.Slab)
		}
	}
	records, err := r.meta.Slabs(ctx, ids) // Silence leaves a record out of reach.
	closed, complete = map[uint64]bool{}, err == nil && len(ids) == len(holds)
	return slices.DeleteFunc(holds, func(hold *catalog.Hold) bool {
		record := records.Found[hold.Slab]
		closed[hold.Slab] = record.GetState() == catalog.SlabState_SLAB_STATE_CLOSED
		settled := record != nil && record.State != catalog.SlabState_SLAB_STATE_OPEN && !closed[hold.Slab]
		packed := record != nil && record.Kind == catalog.SlabKind_SLAB_KIND_PACK
		return settled || packed || hold.Code.Striped() || records.Deleted[hold.Slab]
	}), closed, records.Forgotten, complete
}

// rescue tries once to move each extent that a shard's files have in some slabs, which are sorted. One that fails holds up no other.
func (r *rescuer) rescue(ctx context.Context, shard uint32, slabs []uint64) (failure error) {
	if len(r.meta.Roster().Able(config.Store)) < placement.Copies {
		return nil
	}
	if err := r.session.Ensure(ctx, shard); err != nil {
		return err
	}
	effort := Tiered
	if placement.Full(r.meta.Roster()) {
		effort = Freeing
	}
	move := func(answer *catalog.Answer, x *entry.Extent) *swap {
		// A full cluster has reserved room for staged bytes only.
		if _, wanted := slices.BinarySearch(slabs, x.Chunk.Slab); !wanted || effort.frees() && !x.Chunk.Staged {
			return nil
		}
		s := r.newMove(answer, x, effort)
		s.request.Requested = true
		return s
	}
	for cursor := (&catalog.Audit{}); cursor != nil; {
		query := &catalog.Audit{File: cursor.File, Offset: cursor.Offset, Slabs: slabs}
		answer, err := r.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Occupants{Occupants: query}})
		if err != nil {
			return err
		}
		for ranges := rangesOf(answer.Residents); len(ranges) > 0; failure = cmp.Or(failure, err) {
			ranges, err = r.moveOut(ctx, shard, ranges, looksAtOnce, move)
		}
		cursor = answer.NextAudit
	}
	return failure
}
