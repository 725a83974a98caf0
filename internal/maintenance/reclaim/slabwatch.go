package reclaim

import (
	"cmp"
	"context"
	"slices"

	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// slabWatch follows the slabs that may have deleted bytes of which no hold knows. A staging slab may until it is
// condemned. Any other may until it is sealed, which cuts out what nobody has committed.
type slabWatch struct {
	inventory.Checker
	// scannedTo has each shard's last slab that was looked at.
	scannedTo       []uint64
	staging, others []uint64
}

func settled(slab *catalog.Slab) bool {
	sealed := slab.GetState() == catalog.SlabState_SLAB_STATE_SEALED && len(slab.UnfencedShards) == 0
	return slab == nil || slab.State == catalog.SlabState_SLAB_STATE_CONDEMNED || sealed && slab.Kind != catalog.SlabKind_SLAB_KIND_STAGING
}

// scan takes in the records that have come since the last one. An upload that may be under way has nothing deleted, and may take hours.
func (w *slabWatch) scan(ctx context.Context) (string, error) {
	for i := range w.scannedTo {
		if err := w.EachPageAfter(ctx, uint32(i+1), w.scannedTo[i], func(slabs []*catalog.Slab) error {
			for _, slab := range slabs {
				switch w.scannedTo[i] = slab.Id; {
				case settled(slab):
				case slab.Kind == catalog.SlabKind_SLAB_KIND_STAGING:
					w.staging = append(w.staging, slab.Id)
				case slab.Kind == catalog.SlabKind_SLAB_KIND_PACK || slab.Final() || len(slab.Released) > 0:
					w.others = append(w.others, slab.Id)
				}
			}
			return nil
		}); err != nil {
			return "", err
		}
	}
	return "", nil
}

// scanLeftUploads takes in the slabs that are still open although their writers have let go of them.
func (w *slabWatch) scanLeftUploads(ctx context.Context) (string, error) {
	for i := range w.scannedTo {
		if err := w.EachPageOfPending(ctx, uint32(i+1), func(slabs []*catalog.Slab) error {
			for _, slab := range slabs {
				if slab.Kind == catalog.SlabKind_SLAB_KIND_UPLOAD && !settled(slab) {
					w.others = append(w.others, slab.Id)
				}
			}
			return nil
		}); err != nil {
			return "", err
		}
	}
	return "", nil
}

// unsettled drops the settled slabs from a list, and returns the records of a page of the others.
func (w *slabWatch) unsettled(ctx context.Context, ids *[]uint64) (slabs []*catalog.Slab, _ error) {
	records, err := w.Meta.Slabs(ctx, *ids)
	if err != nil {
		return nil, err
	}
	slices.Sort(*ids)
	*ids = slices.DeleteFunc(slices.Compact(*ids), func(id uint64) bool { return settled(records.Found[id]) })
	for _, id := range (*ids)[:min(len(*ids), catalog.MaxPage)] {
		slabs = append(slabs, records.Found[id])
	}
	return slabs, nil
}

func (w *slabWatch) stagingGone(ctx context.Context) (string, error) {
	slabs, err := w.unsettled(ctx, &w.staging)
	if len(slabs) == 0 {
		return "", err
	}
	return cmp.Or(w.ReadersOf(ctx, w.staging[:len(slabs)]), "the repack of the recent writes that share slabs with deleted ones"), nil
}

// othersSealed need not wait for a repacker to leave a slab of which all is committed.
func (w *slabWatch) othersSealed(ctx context.Context) (string, error) {
	slabs, err := w.unsettled(ctx, &w.others)
	if len(slabs) == 0 {
		return "", err
	}
	copies := w.Copies(ctx, slabs)
	holdings, err := w.Holdings(ctx, slabs)
	if err != nil {
		return "", err
	}
	var down []string
	clean := map[uint64]bool{}
	for i, slab := range slabs {
		uncommitted := func(info *store.CopyInfo) bool { return info == nil || info.SizeBytes > holdings[slab.Id].StoredBytes }
		clean[slab.Id] = slab.Kind == catalog.SlabKind_SLAB_KIND_PACK && !slices.ContainsFunc(copies[i], uncommitted)
		down = append(down, slices.DeleteFunc(slab.Stores(), func(name string) bool { return w.Meta.Roster().Node(name).Serving() })...)
	}
	if w.others = slices.DeleteFunc(w.others, func(id uint64) bool { return clean[id] }); len(w.others) == 0 {
		return "", nil
	}
	slices.Sort(down)
	return cmp.Or(storesDown(slices.Compact(down)), "the sealing of the slabs that were being written"), nil
}
