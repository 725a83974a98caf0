package repack

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Reclaiming is how far the cluster has come with the last Reclaim.
type Reclaiming struct {
	// AskedAt is zero if nobody has asked.
	AskedAt time.Time `json:"asked_at,omitzero"`
	// Done says that each store has confirmed that it has no byte which was deleted by then.
	Done bool `json:"done"`
	// Slabs may have such bytes and are still held, and MovingBytes in those live and have to be moved.
	Slabs       int64 `json:"slabs"`
	MovingBytes int64 `json:"moving_bytes"`
	// Paused says that no byte will move until repacking is resumed.
	Paused bool `json:"paused"`
	// WaitsFor names what keeps it from being done.
	WaitsFor string `json:"waits_for,omitempty"`
}

// Reclaim has every byte that is deleted by now removed from the stores. The shards remember that, and it returns at once.
func (r *Repacker) Reclaim(ctx context.Context) error {
	ask := func(shard uint32) error {
		result, err := r.meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_Reclaim{Reclaim: true}})
		if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
			err = fmt.Errorf("%w: shard %d answered %v", meta.ErrUnavailable, shard, result.Outcome)
		}
		return err
	}
	if err := r.meta.EachShard(func(shard uint32) error {
		if shard == catalog.ReclaimShard {
			return nil
		}
		return ask(shard)
	}); err != nil {
		return err
	}
	return ask(catalog.ReclaimShard)
}

// Reclaiming reads all holds, unless it is done. Only the confirmation in package reclaim decides that.
func (r *Repacker) Reclaiming(ctx context.Context) (Reclaiming, error) {
	checker := inventory.Checker{Runtime: r.rt, Meta: r.meta}
	answers, err := checker.Summaries(ctx)
	if err != nil {
		return Reclaiming{}, err
	}
	whole, left := answers[catalog.ReclaimShard-1].GetSummary(), remains{}
	all, askedAt := Reclaiming{Done: whole.GetReclaimed()}, whole.GetReclaimAskedAt()
	for _, answer := range answers {
		all.Paused, left.late = all.Paused || answer.GetSummary().GetRepackPaused(), left.late || time.Duration(answer.Overdue) > unthrottledAfter
		askedAt = min(askedAt, cmp.Or(answer.GetSummary().GetReclaimAskedAt(), askedAt))
	}
	if askedAt == 0 {
		return all, nil
	}
	if all.AskedAt = time.Unix(0, askedAt).UTC(); all.Done {
		return all, nil
	}
	err = checker.EachHoldToReclaim(ctx, func(hold *catalog.Hold, pinned bool) {
		all.Slabs, all.MovingBytes = all.Slabs+1, all.MovingBytes+hold.LiveBytes-hold.SavedBytes
		left.add(hold, pinned)
	})
	slices.Sort(left.pinned)
	causes := []string{checker.ReadersOf(ctx, left.pinned), left.movesWaitFor(r.meta.Roster(), all.Paused), r.readsWaitFor(ctx, left.unmoved)}
	if causes = slices.DeleteFunc(causes, func(cause string) bool { return cause == "" }); len(causes) == 0 || !left.packed {
		causes = append(causes, confirmationWaitsFor(r.meta.Roster(), whole))
	}
	all.WaitsFor = strings.Join(causes, ", and for ")
	return all, err
}

func confirmationWaitsFor(nodes *roster.Roster, whole *catalog.Summary) string {
	if !nodes.Allows(protocol.ConfirmedReclaims) {
		return `"quarry upgrade finish": the work goes on, but only then can the stores confirm it`
	}
	return cmp.Or(whole.ReclaimWaitsFor, "the shards to begin")
}

// remains is what the holds that a reclaim waits for say about its causes.
type remains struct {
	// These have a page of slabs each. In the end only those are left that cannot go.
	unmoved, pinned []uint64
	// packed is set if some are not staged, and packedLives if those have bytes to move, of which widest is the widest code.
	packed, packedLives bool
	widest              entry.Code
	// late is set if the repacks of new files are, which come first.
	late bool
}

func (r *remains) add(hold *catalog.Hold, pinned bool) {
	if lives(hold) && len(r.unmoved) < catalog.MaxPage {
		r.unmoved = append(r.unmoved, hold.Slab)
	}
	if hold.Staged {
		return // The confirmation knows which of those count.
	}
	if r.packed = true; lives(hold) {
		r.packedLives, r.widest = true, max(r.widest, hold.Code)
	}
	if pinned && len(r.pinned) < catalog.MaxPage {
		r.pinned = append(r.pinned, hold.Slab)
	}
}

func (r *remains) movesWaitFor(nodes *roster.Roster, paused bool) string {
	switch {
	case r.packed && !r.packedLives && len(r.pinned) == 0:
		return "the gateways and repackers to report that no read or write needs the emptied slabs"
	case len(r.unmoved) == 0:
		return ""
	case paused:
		return `"quarry repack resume"`
	case r.packedLives && bulkWaitsFor(nodes, r.widest) != "":
		return bulkWaitsFor(nodes, r.widest)
	case r.late:
		return cmp.Or(repacksWaitFor(nodes), "the repacks of new files, which are late and come first")
	}
	return repacksWaitFor(nodes)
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
