package members

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// forecastTimeout bounds the reading of the slabs' records. Those that were read by then stand for the others.
const forecastTimeout = 5 * time.Second

var errNoRoom = fmt.Errorf("%w: the stores that may take the copies lack the room, or too few would have room left for writes: add a store first", ErrRefused)

// checkRoom refuses a roster in which the draining stores' bytes do not fit elsewhere. It takes those from the
// shards' records. If it asked the stores, one of them could prevent its own removal.
func (o Operator) checkRoom(ctx context.Context, planned *roster.Roster) error {
	var needed, free int64
	if away := func(store string) bool { return !planned.Node(store).Serving() }; !placement.LastingCode(planned, away).Striped() {
		needed = o.Status(ctx).Cold.SavedBytes // The stripes will be rewritten as copies.
	}
	stores := slices.DeleteFunc(planned.WithRole(config.Store), func(n *roster.Node) bool { return !n.Serving() || !n.TakesCopies() })
	room := map[string]int64{}
	for i, report := range o.Reports(ctx, stores) {
		free, room[stores[i].Name] = free+report.GetFreeBytes(), report.GetFreeBytes()
	}
	forecast, fits := placement.NewForecast(planned, room), true
	for _, n := range planned.WithRole(config.Store) {
		if !n.Draining() {
			continue
		}
		copies, read := o.copiesOn(ctx, n.Name)
		if !read && n.Serving() { // Without the shards no drain can end, so a lie costs nothing.
			needed += o.Reports(ctx, []*roster.Node{n})[0].GetStoredBytes()
		}
		for _, moved := range copies {
			needed += moved.bytes
			fits = fits && forecast.Move(moved.slab.Code, moved.slab.Stores(), n.Name, moved.bytes)
		}
	}
	if needed > free {
		return fmt.Errorf("%w: %d bytes would have to move, and the other stores have room for %d: add a store first", ErrRefused, needed, free)
	}
	if !fits || !forecast.LeavesRoom() {
		return errNoRoom
	}
	return nil
}

// movedCopy is a slab that has a copy on a draining store, and the bytes that it stands for.
type movedCopy struct {
	slab  *catalog.Slab
	bytes int64
}

// copiesOn reads a store's copies from the records. They come bin by bin, so the last
// one that was read in time says which share of its shard has been seen. It reports whether any shard answered.
func (o Operator) copiesOn(ctx context.Context, store string) (copies []movedCopy, read bool) {
	ctx, cancel := o.Runtime.WithTimeout(ctx, forecastTimeout)
	defer cancel()
	found, shares := make([][]*catalog.Slab, o.Meta.Shards()), make([]float64, o.Meta.Shards())
	_ = o.Meta.EachShard(func(shard uint32) error { // The shares say what is missing.
		err := o.EachPageOn(ctx, shard, store, entry.AllBins(), func(slabs []*catalog.Slab) error {
			if found[shard-1] = append(found[shard-1], slabs...); len(slabs) > 0 {
				shares[shard-1] = (float64(entry.BinOf(slabs[len(slabs)-1].GetId())) + 0.5) / entry.Bins
			}
			return nil
		})
		if err == nil {
			shares[shard-1] = 1
		}
		return err
	})
	var seen float64
	for _, share := range shares {
		seen += share
	}
	for _, slab := range slices.Concat(found...) {
		if slices.Contains(slab.Stores(), store) {
			copies = append(copies, movedCopy{slab, int64(float64(slab.CopyBytes()) * float64(len(shares)) / seen)})
		}
	}
	return copies, seen > 0
}
