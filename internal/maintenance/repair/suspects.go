package repair

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// suspectsTurn is how long the suspects may keep a scan, and its repairs, waiting.
const suspectsTurn = 10 * time.Second

// suspectQueue is one leader's way round the slabs that a reader, a seal or the
// scrub has reported.
type suspectQueue struct {
	after uint64
	// left counts those that stay suspects in this round, and leftBefore in the last.
	left, leftBefore int64
	// lost and lostBefore count those of them that have too few sound copies.
	lost, lostBefore int64
	// backlog is one while there are more than the last turn got to, and zero otherwise.
	backlog int64
	// pausedUntil keeps those from being read again faster than the scrub reads a store.
	pausedUntil time.Duration
}

func (q *suspectQueue) unrepaired() int64 { return max(q.left, q.leftBefore, q.backlog) }

func (q *suspectQueue) unreadable() int64 { return max(q.lost, q.lostBefore) }

// suspect has a slab's copies verified. If this is lost, the next scan asks again.
func (r *Repairer) suspect(ctx context.Context, slab *catalog.Slab) {
	_, _ = r.Meta.Do(ctx, entry.ShardOf(slab.Id), &catalog.Command{Kind: &catalog.Command_SuspectSlab{SuspectSlab: slab.Id}})
}

// suspectDamaged takes each store's word for its own copies only. They are then verified like any that a reader has reported.
func (r *Repairer) suspectDamaged(ctx context.Context, shard uint32, stores []*roster.Node, comparisons []inventory.Comparison) {
	var commands []*catalog.Command
	for i, comparison := range comparisons {
		for _, damaged := range comparison.Damaged {
			answer, _ := r.local.Peek(shard, &catalog.Query{Kind: &catalog.Query_Slabs{Slabs: &catalog.SlabIDs{Ids: []uint64{damaged.Slab}}}})
			own := &catalog.Copy{Store: stores[i].Name, Id: damaged.Copy}
			if found := answer.GetSlabs(); len(found) == 1 && len(answer.Suspects) == 0 && found[0].Final() && slices.ContainsFunc(found[0].Copies, own.EqualVT) {
				commands = append(commands, &catalog.Command{Kind: &catalog.Command_SuspectSlab{SuspectSlab: damaged.Slab}})
			}
		}
	}
	for some := range slices.Chunk(commands, slabsAtOnce) {
		_, _ = r.Meta.DoAll(ctx, shard, some) // The next scan tries again.
	}
}

func suspectsQuery(after uint64) *catalog.Query {
	return &catalog.Query{Kind: &catalog.Query_Suspects{Suspects: &catalog.Page{After: after}}}
}

func (r *Repairer) hasSuspects(shard uint32) bool {
	answer, _ := r.local.Peek(shard, suspectsQuery(0))
	return len(answer.GetSlabs()) > 0
}

// examineSuspects verifies and repairs the next few suspects. It reports whether the
// shard's health has changed.
func (r *Repairer) examineSuspects(ctx context.Context, shard uint32, queue *suspectQueue) bool {
	answer, err := r.Meta.Ask(ctx, shard, suspectsQuery(queue.after))
	if err != nil {
		return false
	}
	before, end, page := *queue, r.Runtime.Elapsed()+suspectsTurn, answer.Slabs
	var pause time.Duration
	for ; len(page) > 0 && pause < troubledScanPause && r.Runtime.Elapsed() < end; page = page[1:] {
		queue.after = page[0].Id
		cleared, lost := r.clear(ctx, shard, page[0])
		if !cleared {
			queue.left++
			pause += flow.Cost(page[0].Length, scrubBytesPerSecond)
		}
		if lost {
			queue.lost++
		}
	}
	if len(page) == 0 && !answer.More {
		*queue = suspectQueue{leftBefore: queue.left, lostBefore: queue.lost}
	} else {
		queue.backlog = 1
	}
	queue.pausedUntil = r.Runtime.Elapsed() + pause
	return queue.unrepaired() != before.unrepaired() || queue.unreadable() != before.unreadable()
}

// clear reports whether all copies of a suspect were found sound, or have been replaced.
// It is lost if too few are sound, and they do not cover for each other.
func (r *Repairer) clear(ctx context.Context, shard uint32, slab *catalog.Slab) (cleared, lost bool) {
	if !slab.Final() {
		return false, false
	}
	p := r.verify(ctx, slab)
	err := r.repair(ctx, p)
	if err != nil && len(p.bad) > 0 && p.failuresTolerated() < 0 {
		verdict := err
		if !lacksFrames(err) { // The repair did not get far enough to tell, as in a full cluster.
			verdict = r.survey(ctx, p)
		}
		if lost = verdict != nil; lacksFrames(verdict) {
			r.salvage(ctx, slab)
		}
	}
	if err != nil || p.good+len(p.bad) < len(slab.Copies) {
		return false, lost
	}
	// If this is lost, the slab is examined again.
	_, _ = r.Meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_ClearSuspect{ClearSuspect: slab.Id}})
	return true, false
}

// salvage has the repacker move what can still be read out of a slab that cannot be copied.
// The slab stays for as long as a file needs its lost frames, as a disk that has them may yet turn up.
func (r *Repairer) salvage(ctx context.Context, slab *catalog.Slab) {
	ctx, cancel := r.Runtime.WithTimeout(ctx, sealTimeout)
	defer cancel()
	task.Each(r.Runtime, len(slab.Holders), len(slab.Holders), func(i int) {
		_, _ = r.Meta.Do(ctx, slab.Holders[i], restripe(slab.Id)) // It stays a suspect, so the next round tries again.
	})
}
