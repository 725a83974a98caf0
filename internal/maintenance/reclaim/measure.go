package reclaim

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// measure reports the lengths of slabs in place of their writers, so that they can close while a shard is silent.
// A chunk is committed only once every copy has it. So a copy that takes no more appends, and
// has lost nothing, covers all that any shard has committed or ever will, even if the writer is alive.
func (s *shardGC) measure(ctx context.Context, slabs []*catalog.Slab) (reports []*catalog.Command) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, passTimeout/4)
	defer cancel()
	nodes, infos := s.Meta.Roster(), make([][]*store.CopyInfo, len(slabs))
	task.Each(s.Runtime, len(slabs), 64, func(i int) {
		copies := slabs[i].Copies
		infos[i] = make([]*store.CopyInfo, len(copies))
		task.Each(s.Runtime, len(copies), len(copies), func(j int) {
			if node := nodes.Node(copies[j].Store); node.Serving() {
				infos[i][j], _ = s.Stores.Stop(ctx, node.Target(), inventory.CopyID(slabs[i], copies[j])) // The others may do.
			}
		})
	})
	for i, slab := range slabs {
		if length, known := coveringLength(infos[i]); known {
			leave := &catalog.LeaveSlab{Slab: slab.Id, Writer: slab.Writer, Length: length}
			reports = append(reports, &catalog.Command{Kind: &catalog.Command_LeaveSlab{LeaveSlab: leave}})
		}
	}
	return reports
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
