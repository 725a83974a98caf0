package repair

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
)

// fenceTimeout keeps a silent shard from holding up the scan.
const fenceTimeout = 2 * time.Second

// fenceDamaged forces the fences of the open slabs that have lost a copy, so that the reclaimer closes them and a later
// scan can repair them. Their writer may be dead, and its leases lapse only under leaders that last. Their length
// must come from the shards, as usual: the copies are just what is in doubt.
func (s *scan) fenceDamaged(ctx context.Context, checked []checkedSlab) {
	var damaged []*catalog.Slab
	for _, p := range checked {
		if p.slab.State == catalog.SlabState_SLAB_STATE_OPEN && len(p.bad) > 0 {
			damaged = append(damaged, p.slab)
		}
	}
	s.stopWriters(ctx, damaged)
	s.tellShards(ctx, damaged, forcedFence) // The next scan tries again.
}

// doubts are about open slabs, whose writers may yet commit what they have written.
type doubts struct {
	// slabs may have lost some of that.
	slabs []*catalog.Slab
	// unanswered counts the others that no file needs yet, and that a store has not answered for.
	unanswered int64
}

// mayHaveLostChunks reports whether a copy of an open slab may lack something that its store has acknowledged. Only
// the writer knows how much that is. So any restart counts, as the store may have come back on an old disk.
func (r *Repairer) mayHaveLostChunks(slab *catalog.Slab, infos []*store.CopyInfo) bool {
	for i, info := range infos {
		name := slab.Copies[i].Store
		restarted := i < len(slab.Incarnations) && slab.Incarnations[i] != r.Meta.Roster().Node(name).GetIncarnation()
		firstBytesAwaited := info.GetUnbegun() && !restarted
		if info == nil && r.overdue(name) || info != nil && !info.Uninterrupted && !firstBytesAwaited {
			return true
		}
	}
	return false
}

// refuseLateCommits keeps the writers of doubted slabs, however long they pause, from committing on the strength of what
// the stores once told them. It reports whether all shards have agreed: until then no further disk may be replaced.
// A fence has a short write or a repack start over. A long body has no other copy, so its writer must check it instead.
func (s *scan) refuseLateCommits(ctx context.Context, doubted []*catalog.Slab) bool {
	isUpload := func(slab *catalog.Slab) bool { return slab.Kind == catalog.SlabKind_SLAB_KIND_UPLOAD }
	s.stopWriters(ctx, slices.DeleteFunc(slices.Clone(doubted), isUpload))
	version := s.Meta.Roster().Version
	return s.tellShards(ctx, doubted, func(slab *catalog.Slab) []*catalog.Command {
		if !isUpload(slab) {
			return forcedFence(slab)
		}
		// Where the writer has no lease to note the demand in, a fence voids any request for one that is under way.
		fence := &catalog.Fence{Slab: slab.Id, Writer: slab.Writer, Serial: slab.Serial}
		demand := &catalog.DemandCheck{Writer: slab.Writer, Serial: slab.Serial, RosterVersion: version}
		return []*catalog.Command{{Kind: &catalog.Command_Fence{Fence: fence}}, {Kind: &catalog.Command_DemandCheck{DemandCheck: demand}}}
	})
}

func forcedFence(slab *catalog.Slab) []*catalog.Command {
	return []*catalog.Command{{Kind: &catalog.Command_Fence{Fence: &catalog.Fence{Slab: slab.Id, Writer: slab.Writer, Serial: slab.Serial, Forced: true}}}}
}

// stopWriters has a gateway that is alive move on, so that it does not have one write after another refused.
func (s *scan) stopWriters(ctx context.Context, slabs []*catalog.Slab) {
	s.Stop(ctx, slices.DeleteFunc(slices.Clone(slabs), func(slab *catalog.Slab) bool { return slab.Kind == catalog.SlabKind_SLAB_KIND_PACK }))
}

// tellShards commits commands about each slab in every shard that may name it, and reports whether all were carried out.
func (s *scan) tellShards(ctx context.Context, slabs []*catalog.Slab, about func(*catalog.Slab) []*catalog.Command) bool {
	all := make([]meta.ShardCommands, s.Meta.Shards())
	for _, slab := range slabs {
		for _, shard := range slab.ReferringShards(len(all)) {
			to := &all[shard-1]
			to.Shard, to.Commands = shard, append(to.Commands, about(slab)...)
		}
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	all = slices.DeleteFunc(all, func(to meta.ShardCommands) bool { return to.Commands == nil })
	for i, reply := range s.Meta.CommitAll(ctx, all) {
		if reply.Err != nil {
			return false
		}
		for j, result := range reply.Each {
			fence := all[i].Commands[j].GetFence()
			mayStayOpen := fence != nil && !fence.Forced && result.Outcome == catalog.Outcome_OUTCOME_STILL_OPEN
			if result.Outcome != catalog.Outcome_OUTCOME_DONE && !mayStayOpen {
				return false
			}
		}
	}
	return true
}
