package inventory

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// stopTimeout is short, because stopping a copy writes nothing.
const stopTimeout = time.Second

// Stop ends the appends to open slabs, and returns what their copies then say, with nil for no answer.
func (t Checker) Stop(ctx context.Context, slabs []*catalog.Slab) [][]*store.CopyInfo {
	ctx, cancel := t.Runtime.WithTimeout(ctx, stopTimeout)
	defer cancel()
	nodes, infos := t.Meta.Roster(), make([][]*store.CopyInfo, len(slabs))
	// All at once, or silent stores would use up the time of those that wait their turn.
	task.Each(t.Runtime, len(slabs), len(slabs), func(i int) {
		copies := slabs[i].Copies
		infos[i] = make([]*store.CopyInfo, len(copies))
		task.Each(t.Runtime, len(copies), len(copies), func(j int) {
			if node := nodes.Node(copies[j].Store); node.Serving() {
				infos[i][j], _ = t.Stores.Stop(ctx, node.Target(), CopyID(slabs[i], copies[j])) // The others may do.
			}
		})
	})
	return infos
}

// Measure stops open slabs, and returns a length at which each can close without a silent shard's fence, or nil
// if the copies do not show one. A chunk is committed only once every copy has it. So a copy that takes no more
// appends, and has lost nothing, covers all that can ever be committed, even if the writer is alive.
func (t Checker) Measure(ctx context.Context, slabs []*catalog.Slab) []*int64 {
	lengths := make([]*int64, len(slabs))
	for i, infos := range t.Stop(ctx, slabs) {
		if length, known := coveringLength(infos); known {
			lengths[i] = &length
		}
	}
	return lengths
}

// coveringLength takes what a slab's stopped copies say. What lies behind the result is cut off, so it must not be
// too short. It is the second shortest of the uninterrupted copies, so that none decides that alone. Restarted
// stores may all have old disks, so one of those can only confirm the length of an uninterrupted copy.
func coveringLength(infos []*store.CopyInfo) (length int64, known bool) {
	var lengths, doubtful []int64
	for _, info := range infos {
		if info.GetPresent() && info.Uninterrupted {
			lengths = append(lengths, info.SizeBytes)
		} else if info.GetPresent() {
			doubtful = append(doubtful, info.SizeBytes)
		}
	}
	slices.Sort(lengths)
	switch {
	case len(lengths) >= 2:
		return lengths[1], true
	case len(lengths) == 1 && len(doubtful) > 0 && slices.Max(doubtful) == lengths[0]:
		return lengths[0], true
	}
	return 0, false
}
