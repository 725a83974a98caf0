package inspect

import (
	"context"
	"errors"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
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
	// Unreadable is nil if no file was found so.
	Unreadable *Unreadable `json:"unreadable,omitempty"`
}

// check is one run of fsck. It keeps a number for each slab in use, and nothing
// for each file.
type check struct {
	Inspector
	mu     sync.Mutex
	result Fsck
	// extents counts the live extents in each slab whose record has not been met yet.
	extents map[uint64]int64
	// damaged holds the suspects that were read, and found to have a damaged copy.
	damaged map[uint64]damage
	// readable counts, in the slabs that have lost a frame, the extents that do not need it.
	readable map[uint64]int64
	// troubled holds the slabs whose files may be unreadable.
	troubled map[uint64]trouble
	coder    *slab.ErasureCoder
}

// Fsck walks all extents, all slab records and all stores, while the cluster runs.
func (in Inspector) Fsck(ctx context.Context) (Fsck, error) { return in.FsckAfter(ctx, 0) }

// FsckAfter is Fsck with the page of unreadable files that follows a file.
func (in Inspector) FsckAfter(ctx context.Context, file uint64) (Fsck, error) {
	c := &check{
		Inspector: in, extents: map[uint64]int64{}, damaged: map[uint64]damage{}, readable: map[uint64]int64{},
		troubled: map[uint64]trouble{}, coder: slab.NewErasureCoder(),
	}
	if _, err := in.Meta.RefreshRoster(ctx); err != nil {
		return Fsck{}, err
	}
	if err := in.Meta.EachShard(func(shard uint32) error {
		return in.EachPageOfSuspects(ctx, shard, func(slabs []*catalog.Slab) error { return c.survey(ctx, slabs) })
	}); err != nil {
		return Fsck{}, err
	}
	torn := c.tornSlabs()
	if err := in.Meta.EachShard(func(shard uint32) error { return c.audit(ctx, shard, torn) }); err != nil {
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
			errs[i] = c.findOrphans(ctx, stores[i].Target())
		}
	})
	err := errors.Join(append(errs, c.findUnrecorded(ctx))...)
	if err == nil {
		c.result.Unreadable, err = c.nameUnreadable(ctx, file)
	}
	return c.result, err
}

func (c *check) audit(ctx context.Context, shard uint32, torn []uint64) error {
	for cursor := (&catalog.Audit{}); ; {
		cursor.Slabs = torn
		answer, err := c.Meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Audit{Audit: cursor}})
		if err != nil {
			return err
		}
		c.countReadable(ctx, answer.Extents)
		c.mu.Lock()
		for _, use := range answer.Uses {
			c.extents[use.Slab] += use.Extents
			c.result.ShortLivedChunks += use.ShortLived
		}
		if cursor.File == 0 {
			c.result.Files += answer.Summary.Files
		}
		c.mu.Unlock()
		if cursor = answer.NextAudit; !answer.More {
			return nil
		}
	}
}

// compare checks a page of slabs. Those that seem to lack copies are looked at a
// second time, as they may just have been moved or deleted.
func (c *check) compare(ctx context.Context, slabs []*catalog.Slab) error {
	var doubtful []uint64
	if err := c.countComplete(ctx, slabs, func(slab *catalog.Slab, _ int) { doubtful = append(doubtful, slab.Id) }); err != nil {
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
	return c.countComplete(ctx, again, func(slab *catalog.Slab, copies int) {
		id := slab.Id
		if copies < slab.Code.Needed() {
			c.troubled[id] = tooFewCopies
			readable := c.readable[id]
			if !slices.EqualFunc(c.damaged[id].copies, slab.Copies, (*catalog.Copy).EqualVT) {
				readable = 0
			}
			c.result.MissingChunks += max(c.extents[id], 1) - readable
			c.result.UnderReplicatedChunks += readable
		} else {
			c.result.UnderReplicatedChunks += max(c.extents[id], 1)
		}
		delete(c.extents, id)
	})
}

// countComplete counts the slabs that have all their copies, and hands the others to lacking.
func (c *check) countComplete(ctx context.Context, slabs []*catalog.Slab, lacking func(slab *catalog.Slab, copies int)) error {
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
		usable := len(present)
		if found, damaged := c.damaged[slab.Id]; damaged && slices.EqualFunc(found.copies, slab.Copies, (*catalog.Copy).EqualVT) {
			usable = found.usable
		}
		if held.LiveBytes > 0 && usable < len(slab.Copies) {
			lacking(slab, usable)
			continue
		}
		delete(c.extents, slab.Id)
		c.countWaste(slab, held, present)
	}
	return nil
}
