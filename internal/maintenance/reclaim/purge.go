package reclaim

import (
	"context"
	"errors"
	"slices"

	"fernhill.example/quarry/internal/storage/slab"
)

var errUnwantedLeft = errors.New("some copies that no record wants cannot be deleted yet")

// Purge is a round that a reclaim waits for. If it succeeds, the store has no byte of a slab that was condemned before, and none that a seal has cut out elsewhere.
func (s StoreSweeper) Purge(ctx context.Context) error {
	// The drafts come first, as one that is finished meanwhile is among the copies.
	if drafts, _, err := s.disowned(ctx, s.Inventory.Drafts()); err != nil || len(drafts) > 0 {
		return errors.Join(errUnwantedLeft, err)
	}
	replaced, err := s.round(ctx)
	if err != nil {
		return err
	}
	// A copy that was replaced while this store was away may have missed its seal. It goes once its successors have proved sound.
	records, err := s.Meta.Slabs(ctx, slabsOf(replaced))
	if err != nil || slices.ContainsFunc(replaced, func(id slab.ID) bool {
		info, err := s.Inventory.Stat(id)
		record := records.Found[id.Slab]
		return err != nil || info.Present && (!record.Final() || info.Growing || info.SizeBytes > record.Length || len(record.Gaps) > 0)
	}) {
		return errors.Join(errUnwantedLeft, err)
	}
	return s.Inventory.DropRemnants(ctx)
}
