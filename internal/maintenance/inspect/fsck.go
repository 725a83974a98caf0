package inspect

import (
	"context"
	"errors"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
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

// check is one run of fsck. Beside the pages in hand, it keeps something only for each suspect.
type check struct {
	Inspector
	mu     sync.Mutex
	result Fsck
	// lacking has the slabs whose records were met with too few copies, of which so many can be read and so many cannot.
	lacking                        slabFilter
	readableSlabs, unreadableSlabs int64
	// damaged holds the suspects that were read, and found to have a damaged copy.
	damaged map[uint64]damage
	// reported holds the suspects that are still open, and so have no shape by which to survey them.
	reported map[uint64]bool
	// troubled says that some file may be unreadable.
	troubled bool
	coder    *slab.ErasureCoder
}

// Fsck walks all slab records, all extents and all stores, while the cluster runs.
func (in Inspector) Fsck(ctx context.Context) (Fsck, error) { return in.FsckAfter(ctx, 0) }

// FsckAfter is Fsck with the page of unreadable files that follows a file.
func (in Inspector) FsckAfter(ctx context.Context, file uint64) (Fsck, error) {
	c := &check{Inspector: in, lacking: slabFilter{}, damaged: map[uint64]damage{}, reported: map[uint64]bool{}, coder: slab.NewErasureCoder()}
	if _, err := in.Meta.RefreshRoster(ctx); err != nil {
		return Fsck{}, err
	}
	if err := in.Meta.EachShard(func(shard uint32) error {
		return in.EachPageOfSuspects(ctx, shard, func(slabs []*catalog.Slab) error { return c.survey(ctx, slabs) })
	}); err != nil {
		return Fsck{}, err
	}
	if err := c.inTurns(in.Meta.Shards(), func(i int) error {
		return in.EachPage(ctx, uint32(i+1), func(slabs []*catalog.Slab) error { return c.compare(ctx, slabs) })
	}); err != nil {
		return Fsck{}, err
	}
	torn := c.tornSlabs()
	if err := c.inTurns(in.Meta.Shards(), func(i int) error { return c.audit(ctx, uint32(i+1), torn) }); err != nil {
		return Fsck{}, err
	}
	// A slab that is needed counts even if no extent of it was met.
	c.result.MissingChunks = max(c.result.MissingChunks, c.unreadableSlabs)
	c.result.UnderReplicatedChunks = max(c.result.UnderReplicatedChunks, c.readableSlabs)
	stores := slices.DeleteFunc(slices.Clone(in.Meta.Roster().WithRole(config.Store)), func(n *roster.Node) bool { return !n.Serving() })
	err := c.inTurns(len(stores), func(i int) error { return c.findOrphans(ctx, stores[i].Target()) })
	if err == nil {
		c.result.Unreadable, err = c.nameUnreadable(ctx, file)
	}
	return c.result, err
}

// inTurns bounds the pages in hand, however many shards or stores there are.
func (c *check) inTurns(count int, work func(i int) error) error {
	const atOnce = 16
	errs := make([]error, count)
	task.Each(c.Runtime, count, atOnce, func(i int) { errs[i] = work(i) })
	return errors.Join(errs...)
}

// compare checks a page of slabs. Those that seem to lack copies are looked at a
// second time, as they may just have been moved or deleted.
func (c *check) compare(ctx context.Context, slabs []*catalog.Slab) error {
	var doubtful []uint64
	if err := c.sortOut(ctx, slabs, c.countWaste, func(slab *catalog.Slab, _ trouble) { doubtful = append(doubtful, slab.Id) }); err != nil {
		return err
	}
	again, _, err := c.lookUp(ctx, doubtful)
	if err != nil {
		return err
	}
	return c.sortOut(ctx, again, c.countWaste, func(slab *catalog.Slab, why trouble) {
		if c.lacking.add(slab.Id); why == tooFewCopies {
			c.unreadableSlabs++
		} else if why == underReplicated {
			c.readableSlabs++
		}
	})
}

// lookUp returns the records of some slabs, and the slabs that have none.
func (c *check) lookUp(ctx context.Context, ids []uint64) (found []*catalog.Slab, others []uint64, _ error) {
	records, err := c.Meta.Slabs(ctx, ids)
	for _, id := range ids {
		if record := records.Found[id]; record != nil {
			found = append(found, record)
		} else {
			others = append(others, id)
		}
	}
	return found, others, err
}

// sortOut tells the slabs that have all the copies they need from those that do not. It calls back under the lock.
func (c *check) sortOut(ctx context.Context, slabs []*catalog.Slab,
	complete func(*catalog.Slab, inventory.Holding, []*store.CopyInfo), lacking func(*catalog.Slab, trouble),
) error {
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
		usable, unreadable := len(present), tooFewCopies
		if found, damaged := c.damaged[slab.Id]; damaged && slices.EqualFunc(found.copies, slab.Copies, (*catalog.Copy).EqualVT) {
			if usable = found.usable; found.torn() {
				unreadable = tornFrame
			}
		}
		switch {
		case held.LiveBytes <= 0 || usable >= len(slab.Copies):
			complete(slab, held, present)
		case usable >= slab.Code.Needed():
			lacking(slab, underReplicated)
		default:
			lacking(slab, unreadable)
		}
	}
	return nil
}
