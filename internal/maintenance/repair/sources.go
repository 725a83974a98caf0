package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// findTimeout is short, because stores that are down are asked too. The others answer from memory.
const findTimeout = 2 * time.Second

func lacksFrames(err error) bool {
	return errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrMissing)
}

// fetch has a slab's pending copy made. If the listed copies on the stores in good standing
// do not suffice, any copy will do: one on a store that was given up, or one that was replaced.
// Such a copy confirms nothing, as one store may have several.
func (r *Repairer) fetch(ctx context.Context, slab *catalog.Slab) (confirmed bool, _ error) {
	usual := slices.DeleteFunc(slices.Clone(slab.Copies), func(held *catalog.Copy) bool { return !r.inStanding(held.Store) })
	confirmed, err := r.gather(ctx, slab, usual, slab.Pending, &store.FetchRequest{})
	if !lacksFrames(err) {
		return confirmed, err
	}
	found := r.search(ctx, []*catalog.Slab{slab})[slab.Id]
	others := slices.DeleteFunc(slices.Clone(found), func(held *catalog.Copy) bool { return slices.ContainsFunc(usual, held.EqualVT) })
	if len(others) == 0 {
		return false, err
	}
	_, err = r.gather(ctx, slab, mostUseful(append(usual, others...), found), slab.Pending, &store.FetchRequest{})
	return false, err
}

// mostUseful returns as many copies as a fetch takes: one of each fragment before any second, and last those that were not found.
func mostUseful(copies, found []*catalog.Copy) []*catalog.Copy {
	if len(copies) <= store.MaxSources {
		return copies
	}
	rank, ofFragment := map[*catalog.Copy]int{}, map[int]int{}
	for _, held := range copies {
		if rank[held] = len(copies); slices.ContainsFunc(found, held.EqualVT) {
			rank[held] = ofFragment[entry.FragmentOf(held.Id)]
			ofFragment[entry.FragmentOf(held.Id)]++
		}
	}
	slices.SortStableFunc(copies, func(a, b *catalog.Copy) int { return rank[a] - rank[b] })
	return copies[:store.MaxSources]
}

// survey has one of a slab's own stores find out whether the listed copies together have every frame. It needs no room.
func (r *Repairer) survey(ctx context.Context, p checkedSlab) error {
	usual := slices.DeleteFunc(slices.Clone(p.slab.Copies), func(held *catalog.Copy) bool { return !r.inStanding(held.Store) })
	surveyor := p.bad[r.Runtime.Random()%uint64(len(p.bad))] // It has just answered.
	_, err := r.gather(ctx, p.slab, usual, surveyor, &store.FetchRequest{SurveyOnly: true})
	return err
}

// gather completes a request that has one copy's store read other copies, and waits for its end.
func (r *Repairer) gather(ctx context.Context, slab *catalog.Slab, copies []*catalog.Copy, to *catalog.Copy, request *store.FetchRequest) (confirmed bool, _ error) {
	usable := make([]bool, len(copies))
	task.Each(r.Runtime, len(copies), len(copies), func(i int) {
		// Even a damaged or a short copy may have the frames that the others lack, and a disk on which
		// the seal hangs may still be read. The grant shows that its store has seen this timeline.
		var sealErr, grantErr error
		task.All(r.Runtime, func() { sealErr = r.seal(ctx, slab, copies[i]) }, func() { grantErr = r.grant(ctx, slab, copies[i], to.Store) })
		usable[i] = grantErr == nil && !errors.Is(sealErr, store.ErrFailed)
	})
	shape, target := inventory.Shape(slab, to), r.address(to)
	request.Id, request.Shape, request.Code = shape.Id, shape.Shape, slab.Code
	for i, held := range copies {
		if usable[i] {
			request.Sources = append(request.Sources, &store.Source{Address: r.address(held), Copy: held.Id})
		}
	}
	if len(request.Sources) == 0 {
		return false, store.ErrMissing
	}
	fetch := func(ctx context.Context) (err error) {
		confirmed, err = r.Stores.FetchConfirmed(ctx, target, request)
		return err
	}
	err := r.whileProgressing(ctx, to, shape.Id, fetch, func(ctx context.Context) {
		task.Each(r.Runtime, len(copies), len(copies), func(i int) {
			if usable[i] {
				_ = r.grant(ctx, slab, copies[i], to.Store) // Or the next renewal does.
			}
		})
	})
	return confirmed, err
}

// grant lets a store read one of a slab's copies.
func (r *Repairer) grant(ctx context.Context, slab *catalog.Slab, held *catalog.Copy, reader string) error {
	ctx, cancel := r.Runtime.WithTimeout(ctx, sealTimeout)
	defer cancel()
	return r.Stores.Grant(ctx, r.address(held), inventory.CopyID(slab, held), reader)
}

// search asks every store for copies of some slabs, listed or not, and returns those that are long enough.
func (r *Repairer) search(ctx context.Context, slabs []*catalog.Slab) map[uint64][]*catalog.Copy {
	if len(slabs) == 0 {
		return nil
	}
	ids, records := make([]uint64, len(slabs)), map[uint64]*catalog.Slab{}
	for i, slab := range slabs {
		ids[i], records[slab.Id] = slab.Id, slab
	}
	ctx, cancel := r.Runtime.WithTimeout(ctx, findTimeout)
	defer cancel()
	stores := r.Meta.Roster().WithRole(config.Store)
	answers := make([][]*store.CopyInfo, len(stores))
	task.Each(r.Runtime, len(stores), len(stores), func(i int) {
		answers[i], _ = r.Stores.Find(ctx, stores[i].Target(), ids) // The next scan asks again.
	})
	found := map[uint64][]*catalog.Copy{}
	for i, infos := range answers {
		for _, info := range infos {
			// An id that the record has not given out is from a repair or a move that a recovery has given up. Its bytes are the same.
			slab, id := records[info.GetId().GetSlab()], info.GetId().GetCopy()
			if slab != nil && info.SizeBytes >= slab.Length {
				found[slab.Id] = append(found[slab.Id], &catalog.Copy{Store: stores[i].Name, Id: id})
			}
		}
	}
	return found
}

// markRescuable finds, among the slabs with too few listed copies within reach, those that have enough elsewhere.
func (r *Repairer) markRescuable(ctx context.Context, checked []checkedSlab) {
	var unreadable []*catalog.Slab
	for _, p := range checked {
		if p.failuresTolerated() < 0 && len(p.bad) > 0 && p.slab.Final() {
			unreadable = append(unreadable, p.slab)
		}
	}
	found := r.search(ctx, unreadable)
	for i, p := range checked {
		fragments := map[int]bool{}
		for _, held := range found[p.slab.Id] {
			fragments[entry.FragmentOf(held.Id)] = true
		}
		checked[i].rescuable = len(fragments) >= p.slab.Code.Needed()
	}
}
