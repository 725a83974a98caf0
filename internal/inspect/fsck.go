package inspect

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/census"
	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/store"
	"fernhill.example/quarry/internal/task"
)

const inventoryPage = 4096

// Fsck is how the metadata and the stores differ. Bytes count every copy.
type Fsck struct {
	Files                 int64 `json:"files"`
	MissingChunks         int64 `json:"missing_chunks"`
	ShortLivedChunks      int64 `json:"short_lived_chunks"`
	UnderReplicatedChunks int64 `json:"under_replicated_chunks"`
	OrphanChunks          int64 `json:"orphan_chunks"`
	OrphanBytes           int64 `json:"orphan_bytes"`
	OldestOrphanSeconds   int64 `json:"oldest_orphan_seconds"`
	DeadBytes             int64 `json:"dead_bytes"`
	PinnedBytes           int64 `json:"pinned_bytes"`
}

// check is one run of fsck. It keeps a number for each slab in use, and nothing
// for each file.
type check struct {
	Inspector
	mu     sync.Mutex
	result Fsck
	// extents counts the live extents in each slab whose record has not been met yet.
	extents map[uint64]int64
}

// Fsck walks all extents, all slab records and all stores, while the cluster runs.
func (in Inspector) Fsck(ctx context.Context) (Fsck, error) {
	c := &check{Inspector: in, extents: map[uint64]int64{}}
	if _, err := in.Meta.RefreshRoster(ctx); err != nil {
		return Fsck{}, err
	}
	if err := in.Meta.EachShard(func(shard uint32) error { return c.audit(ctx, shard) }); err != nil {
		return Fsck{}, err
	}
	if err := in.Meta.EachShard(func(shard uint32) error {
		return in.EachPage(ctx, shard, func(slabs []*catalog.Slab) error { return c.compare(ctx, slabs) })
	}); err != nil {
		return Fsck{}, err
	}
	stores := in.Meta.Roster().WithRole(config.Store)
	errs := make([]error, len(stores))
	task.Each(in.Runtime, len(stores), 16, func(i int) {
		if stores[i].Serving() {
			errs[i] = c.findStrays(ctx, stores[i].Address)
		}
	})
	err := errors.Join(append(errs, c.findUnrecorded(ctx))...)
	return c.result, err
}

func (c *check) audit(ctx context.Context, shard uint32) error {
	summary := catalog.SummaryQuery()
	for cursor := (&catalog.Audit{}); ; {
		answers, err := c.Meta.AskAll(ctx, shard, []*catalog.Query{{Kind: &catalog.Query_Audit{Audit: cursor}}, summary})
		if err != nil {
			return err
		}
		c.mu.Lock()
		for _, use := range answers[0].Uses {
			c.extents[use.Slab] += use.Extents
			c.result.ShortLivedChunks += use.ShortLived
		}
		if cursor.File == 0 {
			c.result.Files += answers[1].Summary.Files
		}
		c.mu.Unlock()
		if cursor = answers[0].NextAudit; !answers[0].More {
			return nil
		}
	}
}

// compare checks a page of slabs. Those that seem to lack copies are looked at a
// second time, as they may just have been moved or deleted.
func (c *check) compare(ctx context.Context, slabs []*catalog.Slab) error {
	var doubtful []uint64
	if err := c.tally(ctx, slabs, func(slab *catalog.Slab, _ int) { doubtful = append(doubtful, slab.Id) }); err != nil {
		return err
	}
	records, err := c.Meta.Slabs(ctx, doubtful)
	if err != nil {
		return err
	}
	var again []*catalog.Slab
	for _, id := range doubtful {
		if record := records.Found[id]; record != nil {
			again = append(again, record)
		}
	}
	return c.tally(ctx, again, func(slab *catalog.Slab, copies int) {
		id := slab.Id
		if copies < slab.Code.Needed() {
			c.result.MissingChunks += max(c.extents[id], 1)
		} else {
			c.result.UnderReplicatedChunks += max(c.extents[id], 1)
		}
		delete(c.extents, id)
	})
}

// tally counts the slabs that have all their copies, and hands the others to lacking.
func (c *check) tally(ctx context.Context, slabs []*catalog.Slab, lacking func(slab *catalog.Slab, copies int)) error {
	holdings, err := c.Holdings(ctx, slabs)
	if err != nil {
		return err
	}
	copies := c.Copies(ctx, slabs)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, slab := range slabs {
		held := holdings[slab.Id]
		present := slices.DeleteFunc(copies[i], func(info *store.CopyInfo) bool {
			return !info.GetPresent() || held.LiveBytes > 0 && info.SizeBytes < held.End
		})
		if held.LiveBytes > 0 && len(present) < len(slab.Copies) {
			lacking(slab, len(present))
			continue
		}
		delete(c.extents, slab.Id)
		c.countWaste(slab, held, present)
	}
	return nil
}

// countWaste counts the bytes of a slab's copies that no file needs.
func (c *check) countWaste(slab *catalog.Slab, held census.Holding, present []*store.CopyInfo) {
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
			// No hold remembers refused writes, or the bytes of a shard that has let go.
			framing := held.StoredBytes - held.WrittenBytes
			c.result.DeadBytes += info.SizeBytes - held.LiveBytes - framing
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

// findStrays counts a store's copies that no record lists.
func (c *check) findStrays(ctx context.Context, address string) error {
	for request := (&store.ListRequest{Limit: inventoryPage}); ; {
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
			}
		}
		c.mu.Unlock()
		request = &store.ListRequest{After: copies[len(copies)-1].Id, Limit: inventoryPage}
	}
}

// findUnrecorded counts extents that are still live in a slab without a record.
func (c *check) findUnrecorded(ctx context.Context) error {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(c.extents)), inventoryPage) {
		lost, err := c.stillNeeded(ctx, ids)
		if err != nil {
			return err
		}
		for _, id := range lost {
			c.result.MissingChunks += c.extents[id]
			c.NoteGone(id)
		}
	}
	return nil
}
