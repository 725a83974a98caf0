package repair

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	// scrubBytesPerSecond is each store's least share. It reads 10 TB in a month.
	scrubBytesPerSecond = 4 << 20
	leastScrubPause     = 50 * time.Millisecond
	scrubRoundPause     = 30 * time.Second
	// leastHardDiskBytes is what a short copy on a hard disk counts for, as it costs a seek all the same.
	leastHardDiskBytes = 1 << 20
	// mostScrubTries is how often the scrub comes back to a slab for a store that did not answer. The next round may be a month away.
	mostScrubTries = 4
)

// verify has each store check all frames of its copy.
func (r *Repairer) verify(ctx context.Context, slab *catalog.Slab) checkedSlab {
	p := checkedSlab{slab: slab}
	for _, held := range slab.Copies {
		if !r.inStanding(held.Store) {
			continue
		}
		address, shape := r.address(held), inventory.Shape(slab, held)
		verify := func(ctx context.Context) error { return r.Stores.Verify(ctx, address, shape) }
		switch err := r.whileProgressing(ctx, held, shape.Id, verify, func(context.Context) {}); {
		case lacksFrames(err):
			p.bad = append(p.bad, held)
		case err == nil:
			p.good++
			if len(slab.Gaps) > 0 {
				_ = r.seal(ctx, slab, held) // In case an old disk brought back what was punched out.
			}
		}
	}
	return p
}
