package repack

import (
	"context"
	"fmt"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

var errNoReclaimingYet = fmt.Errorf(`%w: reclaiming needs version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`,
	roster.ErrRefused, protocol.LargeSlabs)

// Reclaiming is how far the repackers have come with the last Reclaim.
type Reclaiming struct {
	// AskedAt is zero if nobody has asked.
	AskedAt time.Time `json:"asked_at,omitzero"`
	// Done says that the shards hold no slab any more with bytes that were deleted by then.
	Done bool `json:"done"`
	// Slabs are still held, and MovingBytes in those live and have to be moved.
	Slabs       int64 `json:"slabs"`
	MovingBytes int64 `json:"moving_bytes"`
	// Paused says that nothing will happen until repacking is resumed.
	Paused bool `json:"paused"`
	// WaitsFor names anything else that holds some of the work up.
	WaitsFor string `json:"waits_for,omitempty"`
}

// Reclaim has the repackers empty every slab with bytes that are deleted by now. The shards remember that, and it returns at once.
func (r *Repacker) Reclaim(ctx context.Context) error {
	if nodes, err := r.meta.RefreshRoster(ctx); err != nil {
		return err
	} else if !nodes.Allows(protocol.LargeSlabs) {
		return errNoReclaimingYet
	}
	return r.meta.EachShard(func(shard uint32) error {
		result, err := r.meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_Reclaim{Reclaim: true}})
		if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
			err = fmt.Errorf("%w: shard %d answered %v", meta.ErrUnavailable, shard, result.Outcome)
		}
		return err
	})
}

// Reclaiming reads all holds.
func (r *Repacker) Reclaiming(ctx context.Context) (Reclaiming, error) {
	if !r.meta.Roster().Allows(protocol.LargeSlabs) {
		return Reclaiming{}, errNoReclaimingYet
	}
	var mu sync.Mutex
	all := Reclaiming{Done: true}
	err := r.meta.EachShard(func(shard uint32) error {
		for page, more := (&catalog.Page{}), true; more; {
			answer, err := r.meta.Ask(ctx, shard, partlyDeadQuery(page))
			if err != nil {
				return err
			}
			mu.Lock()
			all.add(answer)
			mu.Unlock()
			page, more = &catalog.Page{After: answer.LastId}, answer.More && answer.Summary.GetReclaimAskedAt() != 0
		}
		return nil
	})
	if nodes := r.meta.Roster(); !all.Done && !all.AskedAt.IsZero() {
		all.WaitsFor = bulkWaitsFor(nodes, entry.WidestCode)
	}
	return all, err
}

func (r *Reclaiming) add(page *catalog.Answer) {
	summary := page.GetSummary()
	r.Paused, r.Done = r.Paused || summary.GetRepackPaused(), r.Done && summary.GetReclaimBefore() != 0
	if summary.GetReclaimAskedAt() == 0 {
		return
	}
	if asked := time.Unix(0, summary.ReclaimAskedAt).UTC(); r.AskedAt.IsZero() || asked.Before(r.AskedAt) {
		r.AskedAt = asked
	}
	for _, hold := range page.Holds {
		if hold.DeadBy(max(summary.ReclaimBefore, summary.ReclaimAskedAt)) {
			r.Done, r.Slabs, r.MovingBytes = false, r.Slabs+1, r.MovingBytes+hold.LiveBytes-hold.SavedBytes
		}
	}
}
