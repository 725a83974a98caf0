package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// A repair does not wait for a source to confirm the others, so it may copy a forgery. The slab's record
// then keeps the replaced copies, and each is compared with the listed ones as soon as its store is back.

const keptRoundPause = 15 * time.Second

// watchKept goes round the kept copies of the shards that this node leads. While there are none it sends nothing.
func (r *Repairer) watchKept(ctx context.Context) {
	task.Poll(ctx, r.Runtime, keptRoundPause, r.Meta.Shards(), func(i int) func() {
		page := func(after uint64) *catalog.Answer {
			answer, _ := r.local.Peek(uint32(i+1), &catalog.Query{Kind: &catalog.Query_Keeping{Keeping: &catalog.Page{After: after}}})
			return answer
		}
		if len(page(0).GetSlabs()) == 0 {
			return nil
		}
		return func() {
			for answer := page(0); len(answer.GetSlabs()) > 0 && ctx.Err() == nil; answer = page(answer.LastId) {
				r.settleAll(ctx, answer.Slabs)
			}
		}
	})
}

func (r *Repairer) settleAll(ctx context.Context, slabs []*catalog.Slab) {
	kept := make([]*catalog.Slab, len(slabs))
	for i, slab := range slabs {
		kept[i] = &catalog.Slab{Id: slab.Id, Copies: slab.Kept}
	}
	infos := r.Copies(ctx, kept)
	task.Each(r.Runtime, len(slabs), r.atOnce(), func(i int) {
		for j, held := range slabs[i].Kept {
			if slabs[i].Final() {
				r.settle(ctx, slabs[i], held, infos[i][j])
			}
		}
	})
}

// settle releases a kept copy that is gone or adds nothing, and restores one that differs. The next round makes up for what fails.
func (r *Repairer) settle(ctx context.Context, slab *catalog.Slab, kept *catalog.Copy, info *store.CopyInfo) {
	node, named := r.Meta.Roster().Node(kept.Store), &catalog.KeptCopy{Slab: slab.Id, Copy: kept.Id}
	var err error
	switch {
	case node == nil: // It has been removed.
	case info.GetPresent():
		err = r.compareKept(ctx, slab, kept)
	case info == nil || node.Emptied: // An emptied store may yet get its own folder back.
		return
	}
	if errors.Is(err, store.ErrDisputed) {
		r.logger.Warn("a replaced copy contradicts its successor, so the slab's files are repacked", "slab", slab.Id, "store", kept.Store)
		after, _ := r.change(ctx, slab.Id, &catalog.Command{Kind: &catalog.Command_RestoreCopy{RestoreCopy: named}})
		if !after.Keeps(kept.Id) && r.Meta.Roster().Node(kept.Store).Draining() {
			r.recount()
		}
		r.salvage(ctx, slab)
	} else if err == nil && (!info.GetPresent() || !r.needsKept(ctx, slab, kept)) {
		_, _ = r.change(ctx, slab.Id, &catalog.Command{Kind: &catalog.Command_ReleaseCopy{ReleaseCopy: named}})
	}
}

// needsKept reports whether a slab would be left to folders that may be wrong ones. A listed store
// that is trusted again may have got its real disk back, so it counts only once it has its copy.
func (r *Repairer) needsKept(ctx context.Context, slab *catalog.Slab, kept *catalog.Copy) bool {
	nodes := r.Meta.Roster()
	if nodes.Node(kept.Store).GetEmptied() || !slices.ContainsFunc(slab.Copies, func(held *catalog.Copy) bool { return nodes.Node(held.Store).GetEmptied() }) {
		return false
	}
	safe := 0
	for i, info := range r.Copies(ctx, []*catalog.Slab{slab})[0] {
		if info.GetPresent() && info.SizeBytes >= slab.Length && !nodes.Node(slab.Copies[i].Store).GetEmptied() {
			safe++
		}
	}
	return safe < slab.Code.Needed()
}

// recount voids what the scans have counted on draining stores. A restored copy passes the cordon, as it may be the last honest one.
func (r *Repairer) recount() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recounts++
}

var errNotCompared = errors.New("too few listed copies could be compared")

// compareKept has a kept copy's own store do the comparing, as any other may be the forger. It is shown
// only copies of the same bytes. Of replicas two must agree, or a forger could show it the truth and hide the rest.
func (r *Repairer) compareKept(ctx context.Context, slab *catalog.Slab, kept *catalog.Copy) error {
	wanted := 2
	if slab.Code.Striped() {
		wanted = 1
	}
	var peers []*catalog.Copy
	for _, listed := range slab.Copies {
		if entry.FragmentOf(listed.Id) == entry.FragmentOf(kept.Id) && r.inStanding(listed.Store) {
			peers = append(peers, listed)
		}
	}
	if len(peers) < wanted {
		return errNotCompared
	}
	for _, peer := range peers {
		if _, err := r.gather(ctx, slab, []*catalog.Copy{peer}, kept, &store.FetchRequest{CompareOnly: true}); errors.Is(err, store.ErrDisputed) {
			return err
		} else if err == nil {
			wanted--
		}
	}
	if wanted > 0 {
		return errNotCompared
	}
	return nil
}
