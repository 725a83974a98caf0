package repack

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

// A shard has its slabs emptied once they are half dead. Cleaning empties others, as in a log-structured file system:
// any whose deleted bytes have stayed for too long, and on hard disks enough to keep dead bytes to a budget. See journal/large-slabs.md.
const (
	// A slab is emptied from deadPatience after its first byte has died. The rest of the promised 90 days is for the work.
	deadPatience = 60 * 24 * time.Hour
	// Cleaning begins when mostDead of a shard's slabs is dead, and goes on down to wantedDead.
	mostDead, wantedDead = 0.13, 0.12
	// A pass reads all holds, so the next waits for passPauseFactor times as long as that took.
	passPauseFactor   = 200
	shortestPassPause = 15 * time.Second
	// A slab of this age is no longer written.
	leftAfter = chunks.LongestSlabAge + 5*time.Second
)

// cleaner is what a repacker remembers about dead bytes. Losing it only costs time.
type cleaner struct {
	*relocator
	name   string
	jobs   *task.Jobs[uint32]
	shards []cleanedShard
}

type cleanedShard struct {
	nextAt, routineAt, writtenBytes, writtenAt, lastAsked atomic.Int64
	// These are as in the summary, when a pass last left nothing to do.
	garbageBytes, reclaimBefore atomic.Int64
}

func (r *relocator) newCleaner(name string) *cleaner {
	return &cleaner{relocator: r, name: name, jobs: task.NewJobs[uint32](r.rt), shards: make([]cleanedShard, r.meta.Shards()+1)}
}

// startIfDue takes what a poll has learned about a shard.
func (c *cleaner) startIfDue(ctx context.Context, backlog *meta.Backlog) {
	s, shard, now := &c.shards[backlog.Shard], backlog.Shard, int64(c.rt.Elapsed())
	if s.writtenBytes.Swap(backlog.WrittenBytes) != backlog.WrittenBytes {
		s.writtenAt.Store(now)
	}
	if s.lastAsked.Swap(backlog.ReclaimBefore) != backlog.ReclaimBefore {
		s.nextAt.Store(0)
	}
	asked := backlog.ReclaimBefore != s.reclaimBefore.Load()
	if now < s.nextAt.Load() || !asked && now < s.routineAt.Load() && backlog.GarbageBytes == s.garbageBytes.Load() {
		return
	}
	s.nextAt.Store(now + int64(shortestPassPause))
	nodes := c.meta.Roster()
	if rank(nodes, c.name, shard) != 0 || !c.hasLeisure(shard) {
		return
	}
	if asked || now >= s.routineAt.Load() || c.forHardDisks() {
		c.jobs.Start(shard, func() { c.paced(ctx, shard, func() error { return c.cleanShard(ctx, shard, s) }) })
	}
}

func (c *cleaner) cleanShard(ctx context.Context, shard uint32, s *cleanedShard) (failure error) {
	budget := deadBudget{quiet: c.rt.Elapsed()-time.Duration(s.writtenAt.Load()) >= quietPause}
	var answer *catalog.Answer
	var overdue []*smallSlab
	var reading time.Duration
	var waits bool
	for answer == nil || answer.More {
		began, summary := c.rt.Elapsed(), answer.GetSummary()
		var err error
		if answer, err = c.meta.Ask(ctx, shard, catalog.PartlyDeadQuery(answer.GetLastId())); err != nil || answer.GetSummary().GetRepackPaused() {
			return errors.Join(failure, err)
		}
		reading += c.rt.Elapsed() - began
		waits = waits || summary != nil && summary.ReclaimBefore != answer.Summary.ReclaimBefore
		for _, hold := range answer.Holds {
			// A slab without a live byte may get new ones while it is open, so only its release ends the wait.
			asked := answer.Summary.ReclaimBefore != 0 && answer.Summary.Reclaims(hold)
			due := asked || isOverdue(hold, answer.Now)
			switch waits = waits || asked || due && lives(hold); {
			case hold.Staged || !lives(hold):
			case !due:
				budget.add(hold, answer.Pins(hold), answer.Now)
			case time.Duration(answer.Now-hold.MadeAt) >= leftAfter:
				overdue = append(overdue, &smallSlab{Hold: hold, pinned: answer.Pins(hold)})
			}
		}
		if budget.heldBytes += answer.HeldBytes; len(overdue) >= rememberedSlabs || !answer.More {
			failure, overdue = errors.Join(failure, c.empty(ctx, shard, overdue, answer.Now)), nil
		}
	}
	excess := budget.excess()
	if c.forHardDisks() {
		movable := slices.DeleteFunc(slices.Clone(excess), func(slab *smallSlab) bool { return lacksStoresFor(c.meta.Roster(), slab.Code) })
		failure = errors.Join(failure, c.empty(ctx, shard, movable, answer.Now))
	}
	pause := min(passPauseFactor*reading, routinePause)
	if !waits {
		s.reclaimBefore.Store(answer.Summary.ReclaimBefore)
	}
	if errors.Is(failure, chunks.ErrLost) {
		pause = max(pause, lostPause)
	}
	if budget.quiet && !budget.anyPinned && len(excess) == 0 {
		s.garbageBytes.Store(answer.Summary.GarbageBytes)
	}
	s.routineAt.Store(int64(c.rt.Elapsed() + routinePause))
	if s.lastAsked.Load() == answer.Summary.ReclaimBefore {
		s.nextAt.Store(int64(c.rt.Elapsed() + max(pause, shortestPassPause)))
	}
	return failure
}

// isOverdue spares a slab that the next day will empty.
func isOverdue(h *catalog.Hold, now int64) bool {
	patience := deadPatience
	if endsWithin(h, now, shortestBulkLife) {
		patience += shortestBulkLife
	}
	return h.DeadBy(now - int64(patience))
}

// empty writes a narrower code if full disks leave no other. Copies take twice the room, so rather than that it uses those disks' emergency space.
func (c *cleaner) empty(ctx context.Context, shard uint32, slabs []*smallSlab, now int64) (failure error) {
	for _, set := range refillings(slabs, now) {
		nodes, code := c.meta.Roster(), set[0].Code
		if !c.mayMoveInBulk(c.name, shard, code) {
			continue
		}
		narrowest := min(code, placement.RepackCode(nodes))
		if !narrowest.Striped() && min(code, placement.ServingCode(nodes)).Striped() {
			for _, slab := range set {
				if !slab.pinned && c.mayMoveInBulk(c.name, shard, code) {
					failure = cmp.Or(c.emptyOnFullDisks(ctx, shard, slab.Hold), failure)
				}
			}
			set = slices.DeleteFunc(set, func(slab *smallSlab) bool { return !slab.pinned })
		}
		if len(set) > 0 {
			failure = cmp.Or(c.relocate(ctx, shard, relocation{holdsOf(set), true, narrowest}), failure)
		}
	}
	return failure
}

// emptyOnFullDisks takes one slab at a time, as the emergency space holds little more.
func (c *cleaner) emptyOnFullDisks(ctx context.Context, shard uint32, hold *catalog.Hold) error {
	c.keepPace(ctx, []*catalog.Hold{hold})
	turn, err := c.reserves.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	return c.emptySlab(ctx, wastefulSlab{hold, shard})
}

// refillings divides slabs that must be emptied into the sets that will share a new one.
func refillings(slabs []*smallSlab, now int64) (all [][]*smallSlab) {
	for _, group := range alike(slabs, now) {
		sets, rest := fillings(group)
		for _, set := range append(sets, rest) {
			if len(set) > 0 {
				all = append(all, set)
			}
		}
	}
	return all
}

func holdsOf(slabs []*smallSlab) []*catalog.Hold {
	holds := make([]*catalog.Hold, len(slabs))
	for i, slab := range slabs {
		holds[i] = slab.Hold
	}
	return holds
}

// deadBudget adds up a shard's dead bytes, and keeps the slabs that are most worth emptying.
type deadBudget struct {
	// quiet is set if nobody writes to the shard, so that its young slabs have settled too.
	quiet bool
	// anyPinned is set if a slab was passed over until its reader has finished.
	anyPinned            bool
	heldBytes, deadBytes int64
	candidates           []candidate
}

type candidate struct {
	*catalog.Hold
	// gain is the dead bytes and the time for which they would stay, for each byte that must be moved.
	gain float64
}

func (b *deadBudget) add(h *catalog.Hold, pinned bool, now int64) {
	if h.Sparse { // The shard has seen to it.
		return
	}
	b.deadBytes += h.DeadBytes()
	dead := float64(h.DeadBytes()) / float64(max(h.WrittenBytes, 1))
	age := time.Duration(now - h.MadeAt)
	if dead <= wantedDead || endsWithin(h, now, shortestBulkLife) || age < leftAfter || !b.quiet && age < settlingPause {
		return
	}
	if pinned {
		b.anyPinned = true
		return
	}
	left := min(time.Duration(endOf(h, now)-now), deadPatience)
	if b.candidates = append(b.candidates, candidate{h, dead / (1 - dead) * left.Hours()}); len(b.candidates) == 2*rememberedSlabs {
		b.keepBest()
	}
}

func (b *deadBudget) keepBest() {
	slices.SortStableFunc(b.candidates, func(x, y candidate) int { return cmp.Compare(y.gain, x.gain) })
	b.candidates = b.candidates[:min(len(b.candidates), rememberedSlabs)]
}

// excess returns the slabs to empty.
func (b *deadBudget) excess() (slabs []*smallSlab) {
	held, dead := float64(b.heldBytes), float64(b.deadBytes)
	if dead <= mostDead*held {
		return nil
	}
	b.keepBest()
	for _, c := range b.candidates {
		if dead <= wantedDead*held {
			break
		}
		slabs, held, dead = append(slabs, &smallSlab{Hold: c.Hold}), held-float64(c.DeadBytes()), dead-float64(c.DeadBytes())
	}
	return slabs
}
