package raftgroup

import "time"

// A replica on a slow, full or hung disk still answers heartbeats. As a follower it costs nothing while a
// quorum does without it. But as a leader it holds up its group, and so does each attempt to hand it the
// lead, during which the group takes no commands. So a host whose log or store keeps it waiting says so
// in all its messages, and leaves the leading to others if there are any that can.
const (
	// A write that takes slowWriteTicks would make a transfer of the lead time out.
	slowWriteTicks = electionTicks
	// slowApplyTicks is well beyond the time for which a follower lets commands gather.
	slowApplyTicks = stalledTicks / 2
	// farBehindEntries are about a second of a busy group.
	farBehindEntries = 256
	// hungTicks is how long an applier may take for one run, even on a starved machine.
	hungTicks = 30 * electionTicks

	// failedDiskPatience is how long a host whose log has failed waits for its calls to the store.
	failedDiskPatience = 5 * time.Second
)

func (g *group) tickApplying() {
	if g.applyingTicks++; g.applied.Index >= g.known.commit || g.writes.installing() {
		g.applyingTicks = 0
	}
	g.noteArrears()
	g.tickLag()
}

// hearCommit takes in a leader's append.
func (g *group) hearCommit(m *Message) {
	if m.Commit >= g.known.lastIndex+farBehindEntries && m.Term >= g.known.term {
		g.arrears.index, g.arrears.term = m.Commit, m.Term
		g.noteArrears()
	}
}

// noteArrears counts a host as slow while it catches up. It has what it missed in its log long before it has
// applied that, and as a leader it would answer nothing until then.
func (g *group) noteArrears() {
	if g.applied.Index < g.arrears.index && g.arrears.term >= g.known.term {
		g.host.catchesUpUntil.Store(g.host.ticks.Load() + electionTicks)
	}
}

// waitsForDisk reports whether the log, or the applier, has finished nothing for more than so many ticks.
// The installation of a snapshot may take long on any disk.
func (g *group) waitsForDisk(writeTicks, applyTicks int) bool {
	return !g.writes.installing() && (!g.writes.idle() && g.ticks-g.writes.movedTick > writeTicks || g.applyingTicks > applyTicks)
}

// isChoked reports whether a replica must stop listening, as all that it took would only pile up in memory.
func (g *group) isChoked() bool { return g.writes.full() || g.applyingTicks > hungTicks }
