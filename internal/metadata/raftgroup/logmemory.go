package raftgroup

// A replica keeps each entry in memory until it has been applied, and the store has been flushed. If either falls behind, the
// log would grow without end, and a restart would need all of that again. So it has a share of the node's memory.
// Beyond that a leader holds commands back, and a follower drops entries, which its leader sends again.
//
// Only committed entries count, as the host can get rid of those by itself. The others may have to be replaced by those that it drops.

// boundLog is called at each tick.
func (h *Host) boundLog() {
	groups, share := h.allGroups(), h.config.UnflushedBytes
	var committed, applied int64
	for _, g := range groups {
		g.look(func() {
			committed += g.log.bytesBetween(g.flushed, g.known.commit)
			applied += g.log.bytesBetween(g.flushed, g.applied.Index)
		})
	}
	// The segment need not be full by then: short entries cost more in memory, and its checkpoint may have brought a long log.
	if applied > share/2 && !h.checkpointing.Load() {
		h.wal.Full().Notify()
	}
	// A group with a small part of the log goes on, so that a busy one stops neither the roster nor a quiet shard.
	const smallPart = 4
	for _, g := range groups {
		g.look(func() {
			g.logFull = committed > share && g.log.bytesBetween(g.flushed, g.known.commit) > share/smallPart/int64(len(groups))
		})
	}
}
