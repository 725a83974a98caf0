package repack

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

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
	var mu sync.Mutex
	all := Reclaiming{Done: true}
	var unmoved []uint64
	err := r.meta.EachShard(func(shard uint32) error {
		for page, more := (&catalog.Page{}), true; more; {
			answer, err := r.meta.Ask(ctx, shard, partlyDeadQuery(page))
			if err != nil {
				return err
			}
			mu.Lock()
			unmoved = append(unmoved, all.add(answer)...)
			unmoved = unmoved[:min(len(unmoved), catalog.MaxPage)] // In the end only those are left that cannot move.
			mu.Unlock()
			page, more = &catalog.Page{After: answer.LastId}, answer.More && answer.Summary.GetReclaimAskedAt() != 0
		}
		return nil
	})
	if nodes := r.meta.Roster(); !all.Done && !all.AskedAt.IsZero() {
		causes := []string{bulkWaitsFor(nodes, entry.WidestCode), r.readsWaitFor(ctx, unmoved)}
		all.WaitsFor = strings.Join(slices.DeleteFunc(causes, func(cause string) bool { return cause == "" }), ", and for ")
	}
	return all, err
}

// readsWaitFor says what may keep the live bytes of some slabs from being read, if anything.
func (r *Repacker) readsWaitFor(ctx context.Context, slabs []uint64) string {
	slices.Sort(slabs)
	records, _ := r.meta.Slabs(ctx, slices.Compact(slabs)) // The next look asks again.
	nodes := r.meta.Roster()
	for _, slab := range records.Found {
		if up := slices.DeleteFunc(slab.Stores(), func(name string) bool { return !nodes.Node(name).Serving() }); len(up) < slab.Code.Needed() {
			return `stores that are down, without which some slabs cannot be read: see "quarry status"`
		}
	}
	if len(records.Suspect)+len(records.Forgotten) > 0 {
		return `the repair of damaged slabs. One with bytes that are lost in all copies stays until their files are replaced or deleted: "quarry fsck" names those`
	}
	return ""
}

// add returns the slabs whose live bytes have yet to be moved.
func (r *Reclaiming) add(page *catalog.Answer) (unmoved []uint64) {
	summary := page.GetSummary()
	r.Paused, r.Done = r.Paused || summary.GetRepackPaused(), r.Done && summary.GetReclaimBefore() != 0
	if summary.GetReclaimAskedAt() == 0 {
		return nil
	}
	if asked := time.Unix(0, summary.ReclaimAskedAt).UTC(); r.AskedAt.IsZero() || asked.Before(r.AskedAt) {
		r.AskedAt = asked
	}
	for _, hold := range page.Holds {
		if hold.DeadBy(max(summary.ReclaimBefore, summary.ReclaimAskedAt)) {
			r.Done, r.Slabs, r.MovingBytes = false, r.Slabs+1, r.MovingBytes+hold.LiveBytes-hold.SavedBytes
			if hold.LiveBytes > 0 {
				unmoved = append(unmoved, hold.Slab)
			}
		}
	}
	return unmoved
}
