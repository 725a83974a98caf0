package repair

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// checkedSlab is a slab whose stores have been asked about it.
type checkedSlab struct {
	slab *catalog.Slab
	// bad holds the copies to replace.
	bad  []*catalog.Copy
	good int
	// rescuable says that too few of the listed copies are good, but that others have been found.
	rescuable bool
	// partial says that a bad copy is there, and may have some of the frames.
	partial bool
}

// failuresTolerated is how many more copies the slab can lose.
func (s checkedSlab) failuresTolerated() int { return s.good - s.slab.Code.Needed() }

// repairable reports whether a slab has copies to replace, and enough to make them from.
func (s checkedSlab) repairable() bool {
	return len(s.bad) > 0 && (s.failuresTolerated() >= 0 || s.rescuable) && s.slab.Final()
}

// examine compares records with the stores, and leaves out the slabs that nobody
// needs. With an error it also leaves out open ones that a shard did not answer for.
// Chunks whose commit is yet to come may lie in any open slab, needed or not, so it also returns its doubts about those.
func (r *Repairer) examine(ctx context.Context, slabs []*catalog.Slab) (checked []checkedSlab, open doubts, err error) {
	// An open slab has no length yet. What the shards have committed stands in for it.
	holdings, err := r.Holdings(ctx, slices.DeleteFunc(slices.Clone(slabs), (*catalog.Slab).Final))
	copies := r.Copies(ctx, slabs)
	deleted := r.deletedMeanwhile(ctx, slabs, copies)
	for i, slab := range slabs {
		length := max(slab.Length, holdings[slab.Id].End)
		needed := length > 0 && (slab.Final() || holdings[slab.Id].LiveBytes > 0)
		if needed && !deleted[slab.Id] {
			checked = append(checked, r.diagnose(ctx, slab, length, copies[i]))
		}
		switch {
		case slab.State != catalog.SlabState_SLAB_STATE_OPEN || deleted[slab.Id]:
		case r.mayHaveLostChunks(slab, copies[i]):
			open.slabs = append(open.slabs, slab)
		case !needed && slices.Contains(copies[i], nil):
			open.unanswered++
		}
	}
	r.markRescuable(ctx, checked)
	return checked, open, err
}

// deletedMeanwhile tells which slabs lack copies because they were condemned after their
// records were read. A busy cluster deletes dozens a second, and none of them is a loss.
func (r *Repairer) deletedMeanwhile(ctx context.Context, slabs []*catalog.Slab, copies [][]*store.CopyInfo) map[uint64]bool {
	var doubtful []uint64
	for i, slab := range slabs {
		if slices.ContainsFunc(copies[i], func(info *store.CopyInfo) bool { return info != nil && !info.Present }) {
			doubtful = append(doubtful, slab.Id)
		}
	}
	records, _ := r.Meta.Slabs(ctx, doubtful) // Without an answer, they count as they were found.
	for _, id := range doubtful {
		if records.Found[id].GetState() == catalog.SlabState_SLAB_STATE_CONDEMNED {
			records.Deleted[id] = true
		}
	}
	return records.Deleted
}

func (r *Repairer) diagnose(ctx context.Context, slab *catalog.Slab, length int64, infos []*store.CopyInfo) checkedSlab {
	p := checkedSlab{slab: slab}
	for i, info := range infos {
		held := slab.Copies[i]
		switch {
		case info == nil && !r.lost(held.Store):
			r.noteSilence(held.Store)
		case info.GetSizeBytes() < length || lacksFrames(r.sealAgain(ctx, slab, held, info)):
			p.bad, p.partial = append(p.bad, held), p.partial || info.GetSizeBytes() > 0 || info.GetGrowing()
		default:
			p.good++
		}
	}
	if spare := r.toSpareLastCopy(p); spare != nil {
		p.bad = append(p.bad, spare)
	}
	return p
}

// sealAgain seals a copy whose seal an old disk has undone. If that fails, the next scan tries again.
func (r *Repairer) sealAgain(ctx context.Context, slab *catalog.Slab, held *catalog.Copy, info *store.CopyInfo) error {
	if slab.State != catalog.SlabState_SLAB_STATE_SEALED || info.SizeBytes <= slab.Length && !info.Growing {
		return nil
	}
	return r.seal(ctx, slab, held)
}

func (r *Repairer) seal(ctx context.Context, slab *catalog.Slab, held *catalog.Copy) error {
	ctx, cancel := r.Runtime.WithTimeout(ctx, sealTimeout)
	defer cancel()
	return r.Stores.Seal(ctx, r.address(held), inventory.Shape(slab, held))
}

func (r *Repairer) address(held *catalog.Copy) string {
	return r.Meta.Roster().Node(held.Store).Target()
}
