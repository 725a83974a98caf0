package chunks

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
)

// A read does not depend on a slab's home shard. If that is silent, or has forgotten the slab, the stores say where the copies are.
// Any copy will do, listed or not: no slab has two contents at one offset, no id is issued twice, and
// each frame's checksum covers its slab and its offset.
const (
	// homeTimeout outlasts an election.
	homeTimeout = 3 * time.Second
	// searchTimeout is short, because a store answers from memory.
	searchTimeout = time.Second
)

// locate returns the copies of a chunk's slab, as far as they are known.
func (c *Client) locate(ctx context.Context, chunk *entry.Chunk) ([]*catalog.Copy, error) {
	if copies, ok := c.places.Get(chunk.Slab); ok {
		return copies, nil
	}
	return c.locateAnew(ctx, chunk)
}

func (c *Client) locateAnew(ctx context.Context, chunk *entry.Chunk) ([]*catalog.Copy, error) {
	if !c.meta.IsDown(entry.ShardOf(chunk.Slab)) {
		if copies, err := c.lookUpBriefly(ctx, chunk.Slab); !errors.Is(err, meta.ErrUnavailable) && !errors.Is(err, errForgotten) {
			return copies, err
		}
	}
	if copies := c.search(ctx, chunk); copies != nil {
		c.places.Add(chunk.Slab, copies)
		return copies, nil
	}
	copies, err := c.lookUp(ctx, chunk.Slab)
	if errors.Is(err, errForgotten) {
		if c.NoteGone(chunk.Slab); c.Inquire(ctx, chunk.Slab).Vanished() {
			return nil, ErrGone
		}
	}
	return copies, err
}

func (c *Client) lookUpBriefly(ctx context.Context, id uint64) ([]*catalog.Copy, error) {
	ctx, cancel := c.rt.WithTimeout(ctx, homeTimeout)
	defer cancel()
	return c.lookUp(ctx, id)
}

// search returns nil if the stores have too few copies for a read. It waits for troubled stores only if
// it must, or if the slab has just been searched for, as what was found then has probably failed.
func (c *Client) search(ctx context.Context, chunk *entry.Chunk) []*catalog.Copy {
	stores := c.meta.Roster().WithRole(config.Store)
	if c.due(c.searched, chunk.Slab, retryTimeout) {
		prompt := slices.DeleteFunc(slices.Clone(stores), func(n *roster.Node) bool { return !c.picker.Responsive(n.Name) })
		if copies := arrange(chunk.Code, c.findOn(ctx, prompt, chunk.Slab)); copies != nil {
			return copies
		}
	}
	return arrange(chunk.Code, c.findOn(ctx, stores, chunk.Slab))
}

func (c *Client) findOn(ctx context.Context, stores []*roster.Node, id uint64) (found []*catalog.Copy) {
	asking, cancel := c.rt.WithTimeout(ctx, searchTimeout)
	defer cancel()
	answers := make([][]*store.CopyInfo, len(stores))
	task.Each(c.rt, len(stores), len(stores), func(i int) {
		var err error
		if answers[i], err = c.stores.Find(asking, stores[i].Target(), []uint64{id}); err != nil && ctx.Err() == nil {
			c.picker.Avoid(stores[i].Name)
		}
	})
	for i, infos := range answers {
		for _, info := range infos[:min(len(infos), store.MaxSources)] {
			found = append(found, &catalog.Copy{Store: stores[i].Name, Id: info.GetId().GetCopy()})
		}
	}
	return found
}

// CountCopies returns how many stores have all the bytes of each of some holds on replicated slabs.
// It leaves out the slabs for which that is none, and it needs no shard.
func (c *Client) CountCopies(ctx context.Context, holds []*catalog.Hold) map[uint64]int {
	if len(holds) == 0 {
		return nil
	}
	ids := make([]uint64, len(holds))
	for i, hold := range holds {
		ids[i] = hold.Slab
	}
	ctx, cancel := c.rt.WithTimeout(ctx, statTimeout)
	defer cancel()
	stores := c.servingStores()
	sizes := make([]map[uint64]int64, len(stores))
	task.Each(c.rt, len(stores), len(stores), func(i int) {
		infos, _ := c.stores.Find(ctx, stores[i].Target(), ids) // A silent store has nothing.
		sizes[i] = map[uint64]int64{}
		for _, info := range infos {
			id := info.GetId().GetSlab()
			sizes[i][id] = max(sizes[i][id], info.GetSizeBytes())
		}
	})
	counts := map[uint64]int{}
	for _, hold := range holds {
		for _, held := range sizes {
			if held[hold.Slab] >= hold.End {
				counts[hold.Slab]++
			}
		}
	}
	return counts
}

func (c *Client) servingStores() []*roster.Node {
	return slices.DeleteFunc(c.meta.Roster().WithRole(config.Store), func(n *roster.Node) bool { return !n.Serving() })
}

// arrange lists copies as a record would. Of a fragment it takes the newest copy,
// and one that is missing gets a place on no store.
func arrange(code entry.Code, found []*catalog.Copy) []*catalog.Copy {
	if !code.Striped() {
		return found
	}
	slices.SortStableFunc(found, func(a, b *catalog.Copy) int { return cmp.Compare(entry.CopyCount(b.Id), entry.CopyCount(a.Id)) })
	copies, placed := make([]*catalog.Copy, code.Width()), map[string]bool{}
	for _, held := range found {
		if at := entry.FragmentOf(held.Id); at >= 0 && at < len(copies) && copies[at] == nil && !placed[held.Store] {
			copies[at], placed[held.Store] = held, true
		}
	}
	if len(placed) < code.Needed() {
		return nil
	}
	for at := range copies {
		copies[at] = cmp.Or(copies[at], &catalog.Copy{})
	}
	return copies
}
