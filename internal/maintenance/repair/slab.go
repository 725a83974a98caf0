package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
)

const sealTimeout = 10 * time.Second

// atOnce is how many copies a shard makes at a time: over all shards, about one for each store.
func (r *Repairer) atOnce() int { return 1 + len(r.Meta.Roster().Nodes)/r.Meta.Shards() }

// repairAll examines slabs afresh, and returns how many it repaired. The next scan
// finds those again that it could not. It begins no more once they are outdated.
func (r *Repairer) repairAll(ctx context.Context, ids []uint64, outdated func() bool) int64 {
	records, _ := r.Meta.Slabs(ctx, ids)
	var slabs []*catalog.Slab
	for _, id := range ids {
		if records.Found[id].Final() {
			slabs = append(slabs, records.Found[id])
		}
	}
	checked, _, _ := r.examine(ctx, slabs) // Only open slabs make it fail.
	checked = slices.DeleteFunc(checked, func(p checkedSlab) bool { return !p.repairable() })
	var repaired atomic.Int64
	task.Each(r.Runtime, len(checked), r.atOnce(), func(i int) {
		if outdated() {
			return
		}
		if err := r.repair(ctx, checked[i]); err == nil {
			repaired.Add(1)
			r.repaired.Add(1)
		} else if lacksFrames(err) {
			r.suspect(ctx, checked[i].slab)
		}
	})
	return repaired.Load()
}

var (
	errNotLeading = errors.New("another node leads the slab's shard")
	errNoTarget   = errors.New("no store can take the copy")
)

// repair replaces all of a slab's bad copies, or says why it could not.
func (r *Repairer) repair(ctx context.Context, p checkedSlab) (incomplete error) {
	if _, leading := r.local.Leading(entry.ShardOf(p.slab.Id)); !leading {
		return errNotLeading
	}
	slab := p.slab
	for _, bad := range p.bad {
		target := r.target(slab, bad)
		if target == "" {
			incomplete = errNoTarget // Another may yet be replaced where it is.
			continue
		}
		var err error
		if slab, err = r.replace(ctx, slab, bad, target); err != nil {
			r.logger.Warn("a copy could not be replaced", "slab", p.slab.Id, "store", bad.Store, "cause", err)
			return err
		} else if slab == nil {
			break // It has been condemned meanwhile.
		}
		r.logger.Info("replaced a copy", "slab", slab.Id, "store", bad.Store)
	}
	return incomplete
}

// replace makes a new copy under a new id, puts it in the old one's place once it
// is fsynced and verified, and only then deletes the old one, unless the record keeps that.
func (r *Repairer) replace(ctx context.Context, slab *catalog.Slab, old *catalog.Copy, target string) (*catalog.Slab, error) {
	// Once the target has another fragment, one that it keeps could not be restored.
	if slab.Code.Striped() && slices.ContainsFunc(slab.Kept, func(kept *catalog.Copy) bool { return kept.Store == target }) {
		r.settleAll(ctx, []*catalog.Slab{slab})
	}
	reserve := &catalog.ReserveCopy{Slab: slab.Id, Store: target, Old: old.Id}
	slab, err := r.change(ctx, slab.Id, &catalog.Command{Kind: &catalog.Command_ReserveCopy{ReserveCopy: reserve}})
	if slab == nil {
		return nil, err
	}
	began := r.Runtime.Elapsed()
	confirmed, err := r.fetch(ctx, slab)
	if errors.Is(err, store.ErrDisputed) {
		r.salvage(ctx, slab)   // Only those who read by a file's layout can tell which copy is true.
		r.picker.Avoid(target) // It may be the one that lies.
		return nil, err
	} else if r.Runtime.Elapsed()-began >= stuckAfter {
		r.badTargets.noteCrawling(target)
	} else if !lacksFrames(err) {
		r.badTargets.note(target, slab.Length, err)
	}
	if err != nil {
		if !lacksFrames(err) {
			r.picker.Avoid(target)
		}
		return nil, err
	}
	// A copy on a folder that may be a wrong one is no more to be relied on than one that may be forged.
	doubtful := !confirmed || exposes(r.Meta.Roster(), slab, old, target)
	if !doubtful && r.Meta.Roster().Node(target).GetEmptied() {
		others := slices.DeleteFunc(slices.Clone(slab.Copies), old.EqualVT)
		doubtful = r.needsKept(ctx, &catalog.Slab{Id: slab.Id, Code: slab.Code, Length: slab.Length, Copies: append(others, slab.Pending)}, old)
	}
	swap := &catalog.ReplaceCopy{Slab: slab.Id, Old: old.Id, New: slab.Pending.Id, Unconfirmed: doubtful}
	slab, err = r.change(ctx, slab.Id, &catalog.Command{Kind: &catalog.Command_ReplaceCopy{ReplaceCopy: swap}})
	if slab != nil && !slab.Keeps(old.Id) && r.inStanding(old.Store) {
		ctx, cancel := r.Runtime.WithTimeout(ctx, sealTimeout)
		defer cancel()
		_ = r.Stores.Delete(ctx, r.address(old), []*store.CopyID{inventory.CopyID(slab, old)}) // Or the store's sweep does.
	}
	return slab, err
}

// target prefers the old copy's own store, which keeps the copy set as it was. But if that
// or any other would leave the slab to folders that may be wrong ones, it looks for a better one.
func (r *Repairer) target(slab *catalog.Slab, old *catalog.Copy) string {
	return r.badTargets.choose(slab.Length, func(hopeful func(string) bool) string {
		willing := func(store string) bool { return r.inStanding(store) && hopeful(store) }
		nodes, beside, to := r.Meta.Roster(), keptBeside(slab, old), old.Store
		if !r.picker.Responsive(to) || !nodes.Node(to).TakesCopies() || !willing(to) {
			to = r.picker.PickWilling(slab.Code, beside, willing)
		}
		if nodes.Node(to).GetEmptied() && placement.RestsOnEmptied(nodes, slab.Code, append(beside, to)) {
			trusted := func(store string) bool { return willing(store) && !nodes.Node(store).GetEmptied() }
			return cmp.Or(r.picker.PickWilling(slab.Code, beside, trusted), to)
		}
		return to
	})
}

// change returns a slab's record after a command, or nil if the slab is gone.
func (r *Repairer) change(ctx context.Context, slab uint64, command *catalog.Command) (*catalog.Slab, error) {
	ctx, cancel := r.Runtime.WithTimeout(ctx, stuckAfter)
	defer cancel()
	result, err := r.Meta.Do(ctx, entry.ShardOf(slab), command)
	if err == nil && result.Slab == nil && result.Outcome != catalog.Outcome_OUTCOME_NOT_FOUND {
		err = fmt.Errorf("the slab's record changed meanwhile: %v", result.Outcome)
	}
	return result.GetSlab(), err
}
