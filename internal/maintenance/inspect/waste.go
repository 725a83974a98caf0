package inspect

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// countWaste counts the bytes of a slab's copies that no file needs.
func (c *check) countWaste(slab *catalog.Slab, held inventory.Holding, present []*store.CopyInfo) {
	orphan := false
	for _, info := range present {
		// In a slab in use, only a repack's uncommitted output is an orphan.
		var aborted int64
		if slab.Kind == catalog.SlabKind_SLAB_KIND_PACK && slab.State == catalog.SlabState_SLAB_STATE_SEALED {
			aborted = info.SizeBytes - slab.Length
		} else if slab.Kind == catalog.SlabKind_SLAB_KIND_PACK {
			aborted = info.SizeBytes - held.StoredBytes
		}
		switch {
		case held.LiveBytes == 0 && held.Pinned:
			c.result.PinnedBytes += info.SizeBytes
		case held.LiveBytes == 0:
			c.countOrphan(info, info.SizeBytes)
			orphan = true
		case slab.Kind == catalog.SlabKind_SLAB_KIND_STAGING:
			// No hold remembers refused writes, primers, or the bytes of a shard that has let go.
			c.result.DeadBytes += info.SizeBytes - held.StoredBytes + held.DeadBytes
		case aborted > 0:
			c.countOrphan(info, aborted)
			orphan = true
			fallthrough
		default:
			c.result.DeadBytes += slab.Code.Share(held.DeadBytes)
		}
	}
	if orphan {
		c.result.OrphanChunks++
	}
}

func (c *check) countOrphan(info *store.CopyInfo, bytes int64) {
	c.result.OrphanBytes += bytes
	c.result.OldestOrphanSeconds = max(c.result.OldestOrphanSeconds, c.Runtime.Now().Unix()-info.ModifiedUnix)
}

// mostOrphans is where the count of one store's orphans stops, as a store can make up any number.
const mostOrphans = 1 << 18

// findOrphans counts a store's copies that no record lists.
func (c *check) findOrphans(ctx context.Context, address string) error {
	for request, orphans := (&store.ListRequest{Limit: inventoryPage}), 0; orphans < mostOrphans; {
		listing, cancel := c.Runtime.WithTimeout(ctx, 5*statusTimeout)
		copies, err := c.Stores.List(listing, address, request)
		cancel()
		if err != nil || len(copies) == 0 {
			return nil // A store that does not answer has shown up as missing copies.
		}
		ids := make([]uint64, len(copies))
		for i, info := range copies {
			ids[i] = info.Id.Slab
		}
		records, err := c.Meta.Slabs(ctx, ids)
		if err != nil {
			return err
		}
		c.mu.Lock()
		for _, info := range copies {
			listed := func(held *catalog.Copy) bool { return held.Id == info.Id.Copy }
			if !slices.ContainsFunc(records.Found[info.Id.Slab].GetCopies(), listed) {
				c.countOrphan(info, info.SizeBytes)
				c.result.OrphanChunks++
				orphans++
			}
		}
		c.mu.Unlock()
		if len(copies) < inventoryPage {
			break
		}
		request = &store.ListRequest{After: copies[len(copies)-1].Id, Limit: inventoryPage}
	}
	return nil
}
