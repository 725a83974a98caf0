package raftgroup

import (
	"slices"
	"time"
)

// A replica on a slow, full or hung disk still answers heartbeats. As a follower it costs nothing while a
// quorum does without it. But as a leader it holds up its group, and so does each attempt to hand it the
// lead, during which the group takes no commands. So a host whose log or store has kept it waiting says so
// in all its messages, and leaves the leading to others if there are any that can.
const (
	// A write that takes slowWriteTicks would make a transfer of the lead time out.
	slowWriteTicks = electionTicks
	// slowApplyTicks is well beyond the time for which a follower lets commands gather.
	slowApplyTicks = stalledTicks / 2
	// Each tick of waiting beyond those makes the host slow for slowMemoryTicks more, up to longestSlowTicks.
	// So one hiccup is soon forgotten, and a bad disk is not, even if it is written only once a minute.
	slowMemoryTicks, longestSlowTicks = 100, 1200
	// A leader hands over only after about a second of such waiting. If the cause is the load,
	// or one long entry, its followers have said by then that they are slow too.
	handOverTicks = electionTicks * slowMemoryTicks
	// firstUnfitTicks lie between the first attempt to hand a follower the lead and the second.
	firstUnfitTicks = 3 * electionTicks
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

func (h *Host) noteSlowTick() {
	now := h.ticks.Load()
	h.slowUntil.Store(min(max(h.slowUntil.Load(), now)+slowMemoryTicks, now+longestSlowTicks))
}

// IsSlow reports whether the host is unfit to lead: it is catching up, is cut off from its panel, or has lately been slow.
func (h *Host) IsSlow() bool {
	return h.ticks.Load() < max(h.slowUntil.Load(), h.catchesUpUntil.Load()) || h.cutOff.Load() || h.CoolsDown()
}

// fitToLead returns GroupStatus.FitToLead.
func (l *leadership) fitToLead() []uint64 {
	if l == nil {
		return nil
	}
	quick, steady := l.quickBound(), l.steadyBound()
	return slices.DeleteFunc(l.caughtUp(), func(node uint64) bool {
		f := l.followers[node]
		return f.slow || f.logTime > quick || f.lost > steady || l.now < f.unfitUntilTick
	})
}

// transfer asks a follower to take over. If the term goes on, that has failed, for whatever
// reason, and has cost the group a second. So the follower is left alone for longer each time.
func (l *leadership) transfer(to uint64) {
	if f := l.followers[to]; f != nil && to != l.self && to != l.node.BasicStatus().LeadTransferee {
		f.unfitUntilTick = l.now + min(firstUnfitTicks<<(2*min(f.transfers, 3)), longestSlowTicks)
		f.transfers++
	}
	l.node.TransferLeader(to)
}

// handOverIfSlow has a slow leader pass its group on.
func (g *group) handOverIfSlow() {
	slower := g.judgeOwnPace()
	g.lead.own().slow = g.host.IsSlow() || g.isRotten()
	if slower || g.isRotten() || g.host.slowUntil.Load()-g.host.ticks.Load() >= handOverTicks {
		g.handOverToFitVoter()
	}
}

func (g *group) handOverToFitVoter() {
	if g.node.BasicStatus().LeadTransferee != 0 {
		return
	}
	fit := slices.DeleteFunc(g.lead.fitToLead(), func(node uint64) bool {
		return !slices.Contains(g.known.members.voters, node) || g.awaitsRemoval(node)
	})
	if len(fit) > 0 {
		g.lead.transfer(fit[g.rotation()%len(fit)])
	}
}

// awaitsRemoval reports whether a voter is to leave, and all that are to stay have their votes.
// As a leader it could only hand the lead back.
func (g *group) awaitsRemoval(node uint64) bool {
	if g.host.config.Planned == nil {
		return false
	}
	planned := g.host.config.Planned(g.id)
	return len(planned) > 0 && !slices.Contains(planned, node) &&
		!slices.ContainsFunc(planned, func(member uint64) bool { return !slices.Contains(g.known.members.voters, member) })
}
