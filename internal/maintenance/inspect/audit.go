package inspect

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// trouble is what is wrong with a slab. From reported on, its files may be unreadable.
type trouble int

const (
	underReplicated trouble = 1 + iota
	// reported is an open slab that someone could not read.
	reported
	// tornFrame is a slab that has enough copies to be read in part, but lacks a frame in all of them.
	tornFrame
	tooFewCopies
	unrecorded
)

// slabFilter is a Bloom filter with one hash, which takes at most about 20 MB. It has all slabs that were
// added, and of the others a share that grows with those: one in three after 15 million.
type slabFilter map[uint32]uint64

const filterWordBits = 19

func filterPlace(slab uint64) (word uint32, bit uint64) {
	hash := slab * 0x9e3779b97f4a7c15 >> (64 - filterWordBits - 6)
	return uint32(hash >> 6), 1 << (hash & 63)
}

func (f slabFilter) add(slab uint64) {
	word, bit := filterPlace(slab)
	f[word] |= bit
}

func (f slabFilter) mayHave(slab uint64) bool {
	word, bit := filterPlace(slab)
	return f[word]&bit != 0
}

// audit counts a shard's files, and the extents whose slabs are in trouble.
func (c *check) audit(ctx context.Context, shard uint32, torn []uint64) error {
	for cursor := (&catalog.Audit{}); ; {
		cursor.Slabs = torn
		answer, err := c.Meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Audit{Audit: cursor}})
		if err != nil {
			return err
		}
		if err := c.countExtents(ctx, answer); err != nil {
			return err
		}
		if cursor.File == 0 {
			c.mu.Lock()
			c.result.Files += answer.Summary.Files
			c.mu.Unlock()
		}
		if cursor = answer.NextAudit; !answer.More {
			return nil
		}
	}
}

func (c *check) countExtents(ctx context.Context, page *catalog.Answer) error {
	troubles, err := c.troublesOf(ctx, page.Uses)
	if err != nil {
		return err
	}
	readable := map[uint64]int64{}
	for _, x := range page.Extents {
		if troubles[x.GetChunk().GetSlab()] == tornFrame && c.isReadable(ctx, x) {
			readable[x.Chunk.Slab]++
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, use := range page.Uses {
		c.result.ShortLivedChunks += use.ShortLived
		if why := troubles[use.Slab]; why == underReplicated {
			c.result.UnderReplicatedChunks += use.Extents
		} else if why != 0 {
			c.troubled = true
			c.result.MissingChunks += use.Extents - readable[use.Slab]
			c.result.UnderReplicatedChunks += readable[use.Slab]
		}
	}
	return nil
}

// troublesOf looks at the slabs that a page of extents uses. Doing so for each page spares remembering them all.
func (c *check) troublesOf(ctx context.Context, uses []*catalog.Use) (map[uint64]trouble, error) {
	ids, troubles := make([]uint64, len(uses)), map[uint64]trouble{}
	for i, use := range uses {
		ids[i] = use.Slab
	}
	records, gone, err := c.lookUp(ctx, ids)
	if err == nil && len(gone) > 0 {
		gone, err = c.stillNeeded(ctx, gone)
	}
	if err != nil {
		return nil, err
	}
	for _, id := range gone {
		troubles[id] = unrecorded
		c.Chunks.NoteGone(id) // So the status knows of it too.
	}
	if records = slices.DeleteFunc(records, func(s *catalog.Slab) bool { return !c.lacking.mayHave(s.Id) }); len(records) == 0 {
		return troubles, nil
	}
	counted := func(*catalog.Slab, inventory.Holding, []*store.CopyInfo) {}
	return troubles, c.sortOut(ctx, records, counted, func(s *catalog.Slab, why trouble) { troubles[s.Id] = why })
}
