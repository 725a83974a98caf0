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

// checkRoom refuses a roster in which the draining stores' bytes do not fit elsewhere.
func (o Operator) checkRoom(ctx context.Context, planned *roster.Roster) error {
	var needed, free int64
	if away := func(store string) bool { return !planned.Node(store).Serving() }; !placement.LastingCode(planned, away).Striped() {
		needed = o.Status(ctx).Cold.SavedBytes // The stripes will be rewritten as copies.
	}
	stores := slices.DeleteFunc(planned.WithRole(config.Store), func(n *roster.Node) bool { return !n.Serving() })
	room, stored := map[string]int64{}, map[string]int64{}
	for i, report := range o.Reports(ctx, stores) {
		if name := stores[i].Name; stores[i].Draining() {
			needed, stored[name] = needed+report.GetStoredBytes(), report.GetStoredBytes()
		} else if stores[i].TakesCopies() {
			free, room[name] = free+report.GetFreeBytes(), report.GetFreeBytes()
		}
	}
	if needed > free {
		return fmt.Errorf("%w: %d bytes would have to move, and the other stores have room for %d: add a store first", ErrRefused, needed, free)
	}
	forecast := placement.NewForecast(planned, room)
	for _, n := range planned.WithRole(config.Store) {
		if n.Draining() && !o.foresee(ctx, forecast, n.Name, stored[n.Name]) {
			return errNoRoom
		}
	}
	if !forecast.LeavesRoom() {
		return errNoRoom
	}
	return nil
}

// foresee plays the drain of one store through, and reports whether all its copies found room.
func (o Operator) foresee(ctx context.Context, forecast *placement.Forecast, store string, storedBytes int64) bool {
	ctx, cancel := o.Runtime.WithTimeout(ctx, forecastTimeout)
	defer cancel()
	found := make([][]*catalog.Slab, o.Meta.Shards())
	err := o.Meta.EachShard(func(shard uint32) error {
		return o.EachPageOn(ctx, shard, store, entry.AllBins(), func(slabs []*catalog.Slab) error {
			found[shard-1] = append(found[shard-1], slabs...)
			return nil
		})
	})
	slabs, readBytes, scale := slices.Concat(found...), int64(1), 1.0
	for _, slab := range slabs {
		readBytes += bytesOf(slab)
	}
	if err != nil {
		scale = max(float64(storedBytes)/float64(readBytes), 1)
	}
	return !slices.ContainsFunc(slabs, func(slab *catalog.Slab) bool {
		stores := slab.Stores()
		return slices.Contains(stores, store) && !forecast.Move(slab.Code, stores, store, int64(scale*float64(bytesOf(slab))))
	})
}

// bytesOf returns the room that each of a slab's copies takes.
func bytesOf(slab *catalog.Slab) int64 {
	bytes := slab.Length
	for _, gap := range slab.Gaps {
		bytes -= gap.Length
	}
	return bytes
}
