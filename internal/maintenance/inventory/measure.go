package inventory

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// measureTimeout is short, because stopping a copy writes nothing.
const measureTimeout = time.Second

// Measure ends the appends to open slabs, and returns a length at which each can close without any shard's
// fence, or nil if the copies do not show one. A chunk is committed only once every copy has it. So a copy that
// takes no more appends, and has lost nothing, covers all that can ever be committed, even if the writer is alive.
func (t Checker) Measure(ctx context.Context, slabs []*catalog.Slab) []*int64 {
	ctx, cancel := t.Runtime.WithTimeout(ctx, measureTimeout)
	defer cancel()
	nodes, lengths := t.Meta.Roster(), make([]*int64, len(slabs))
	// All at once, or silent stores would use up the time of those that wait their turn.
	task.Each(t.Runtime, len(slabs), len(slabs), func(i int) {
		copies := slabs[i].Copies
		infos := make([]*store.CopyInfo, len(copies))
		task.Each(t.Runtime, len(copies), len(copies), func(j int) {
			if node := nodes.Node(copies[j].Store); node.Serving() {
				infos[j], _ = t.Stores.Stop(ctx, node.Target(), CopyID(slabs[i], copies[j])) // The others may do.
			}
		})
		if length, known := coveringLength(infos); known {
			lengths[i] = &length
		}
	})
	return lengths
}

// coveringLength takes what a slab's stopped copies say, with nil for no answer. What lies behind the
// result is cut off, so it must not be too short. A restarted store may have an old disk, and counts
// only if all copies agree. Of the others it takes the second shortest, so that none decides alone.
func coveringLength(infos []*store.CopyInfo) (length int64, known bool) {
	var lengths []int64
	agreed := len(infos) > 0
	for _, info := range infos {
		if info.GetPresent() && info.Uninterrupted {
			lengths = append(lengths, info.SizeBytes)
		}
		agreed = agreed && info.GetPresent() && info.SizeBytes == infos[0].SizeBytes
	}
	if slices.Sort(lengths); len(lengths) >= 2 {
		return lengths[1], true
	} else if agreed {
		return infos[0].SizeBytes, true
	}
	return 0, false
}
