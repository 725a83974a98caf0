package repair

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// suspectsTurn is how long the suspects may keep a scan, and its repairs, waiting.
const suspectsTurn = 10 * time.Second

// suspectQueue is one leader's way round the slabs that a reader, a seal or the
// scrub has reported.
type suspectQueue struct {
	after uint64
	// left counts those that stay suspects in this round, and leftBefore in the last.
	left, leftBefore int64
	// pausedUntil keeps those from being read again faster than the scrub reads a store.
	pausedUntil time.Duration
}

func (q *suspectQueue) unrepaired() int64 { return max(q.left, q.leftBefore) }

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
	before, end, page := queue.unrepaired(), r.Runtime.Elapsed()+suspectsTurn, answer.Slabs
	var pause time.Duration
	for ; len(page) > 0 && pause < troubledScanPause && r.Runtime.Elapsed() < end; page = page[1:] {
		if queue.after = page[0].Id; !r.clear(ctx, shard, page[0]) {
			queue.left++
			pause += flow.Cost(page[0].Length, scrubBytesPerSecond)
		}
	}
	if len(page) == 0 && !answer.More {
		*queue = suspectQueue{leftBefore: queue.left}
	}
	queue.pausedUntil = r.Runtime.Elapsed() + pause
	return queue.unrepaired() != before
}

// clear reports whether all copies of a suspect were found sound, or have been replaced.
func (r *Repairer) clear(ctx context.Context, shard uint32, slab *catalog.Slab) bool {
	if !slab.Final() {
		return false
	}
	if p := r.verify(ctx, slab); !r.repair(ctx, p) || p.good+len(p.bad) < len(slab.Copies) {
		return false
	}
	// If this is lost, the slab is examined again.
	_, _ = r.Meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_ClearSuspect{ClearSuspect: slab.Id}})
	return true
}
