package chunks

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// freshFor is how long the stores' answers to a write stand in for a check. A commit may take as long.
	freshFor      = 100 * time.Millisecond
	statTimeout   = 3 * time.Second
	statDoublings = 3
	statPage      = 1024
)

// Lacking returns the positions of the chunks that are not seen to have all their copies any
// more. Their slabs stay open until they are released, and an open slab is not repaired.
// Each earlier check of the same chunks earns the stores more time, as a slow one has lost nothing.
func (c *Client) Lacking(ctx context.Context, written []Written, earlierChecks int) (positions []int) {
	last := map[uint64]Written{} // A store takes a chunk only if it has all before it.
	for _, w := range written {
		if known, ok := last[w.Chunk.Slab]; !ok || w.End > known.End {
			last[w.Chunk.Slab] = w
		}
	}
	byStore := map[string][]*store.CopyID{}
	for _, id := range slices.Sorted(maps.Keys(last)) {
		if c.rt.Elapsed()-last[id].at < freshFor {
			continue
		}
		for _, held := range last[id].slab.record.Copies {
			byStore[held.Store] = append(byStore[held.Store], &store.CopyID{Slab: id, Copy: held.Id})
		}
	}
	names := slices.Sorted(maps.Keys(byStore))
	short, lacking := make([][]uint64, len(names)), map[uint64]bool{}
	task.Each(c.rt, len(names), len(names), func(i int) {
		for j, size := range c.sizes(ctx, names[i], byStore[names[i]], earlierChecks) {
			if id := byStore[names[i]][j].Slab; size < last[id].End {
				short[i] = append(short[i], id)
			}
		}
	})
	for _, id := range slices.Concat(short...) {
		lacking[id] = true
	}
	for i, w := range written {
		if lacking[w.Chunk.Slab] {
			positions = append(positions, i)
		}
	}
	return positions
}

// Doubt has the next Lacking ask for a chunk's copies, however lately it was written.
func (w *Written) Doubt() { w.at -= freshFor }

// sizes returns how long some copies on one store are. That is zero without an answer, or a disk that works.
func (c *Client) sizes(ctx context.Context, name string, ids []*store.CopyID, earlierChecks int) []int64 {
	sizes, node, timeout := make([]int64, len(ids)), c.meta.Roster().Node(name), statTimeout
	if !node.GetDisk().Works() {
		return sizes
	} else if node.Serving() {
		timeout <<= min(earlierChecks, statDoublings)
	}
	for from := 0; from < len(ids); from += statPage {
		asking, cancel := c.rt.WithTimeout(ctx, timeout)
		infos, err := c.stores.Stat(asking, c.address(name), ids[from:min(from+statPage, len(ids))])
		if cancel(); err != nil {
			c.picker.Avoid(name)
			break
		}
		for i, info := range infos {
			sizes[from+i] = info.GetSizeBytes()
		}
	}
	return sizes
}

// HoldsUpADrain reports whether a chunk lies on a store that is being drained. Its slab cannot move until the chunk is released.
func (c *Client) HoldsUpADrain(w Written) bool {
	nodes := c.meta.Roster()
	return slices.ContainsFunc(w.slab.record.Stores(), func(name string) bool { return nodes.Node(name).Draining() })
}
