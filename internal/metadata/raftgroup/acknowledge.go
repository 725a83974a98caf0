package raftgroup

import (
	"go.etcd.io/raft/v3/raftpb"
)

// gateAnswer takes a follower's answer to an append or a heartbeat.
//
// The library decides by simple majority. So it is told the truth only about
// confirmed followers of a confirmed leader, any majority of which is a quorum.
// Of the others it hears no more than a quorum has reached anyway.
func (g *group) gateAnswer(from uint64, m *Message) {
	if m.Term > g.known.term {
		g.step(toRaftMessage(from, g.self, m))
		return
	}
	if g.lead == nil || m.Term < g.known.term || m.Index > g.known.lastIndex || m.Reads > g.lead.followers[g.self].read {
		return
	}
	f := g.lead.followers[from]
	if f == nil {
		return
	}
	first := !f.heard || f.incarnation != m.Incarnation
	if first {
		if f.appendedShown > 0 {
			// It may have lost what the library believes it has, and only a new
			// term makes the library forget.
			g.stepDown("a follower has restarted", raftpb.MsgTimeoutNow)
			return
		}
		*f = follower{heard: true, incarnation: m.Incarnation}
	}
	f.heardTick, f.recoveryState = g.ticks, max(f.recoveryState, RecoveryState(m.RecoveryState))
	f.voteless = m.Voteless && f.recoveryState != Confirmed
	f.unknownIncarnation = g.isUnknownIncarnation(from, m) && f.recoveryState != Confirmed

	switch {
	case m.kind() == raftpb.MsgHeartbeatResp:
		f.read, f.beatSinceAppend = max(f.read, m.Reads), true
		g.showRead(from, f, min(f.read, g.readLimit(f)))
	case m.Reject:
		g.step(toRaftMessage(from, g.self, m))
	case m.Index > 0: // Zero answers a message of an earlier term, and acknowledges nothing.
		f.appended = max(f.appended, m.Index)
		g.showAppended(from, f, min(f.appended, g.appendLimit(f)))
	}
	g.release()
	if first {
		g.proposeConfirmations()
	}
}

func (g *group) gateOwnAppend(m *raftpb.Message) {
	if !g.leadsIn(m.GetTerm()) {
		return
	}
	g.lead.followers[g.self].appended = m.GetIndex()
	g.step(m)
	g.release()
}

// release tells the library what it may now know of earlier answers.
func (g *group) release() {
	for _, nodes := range [][]uint64{g.known.members.voters, g.known.members.learners} {
		for _, node := range nodes {
			f := g.lead.followers[node]
			if node == g.self || f.appended == f.appendedShown && f.read == f.readShown {
				continue
			}
			if index := min(f.appended, g.appendLimit(f)); index > f.appendedShown {
				g.showAppended(node, f, index)
			}
			if reads := min(f.read, g.readLimit(f)); reads > f.readShown {
				g.showRead(node, f, reads)
			}
		}
	}
}

func (g *group) appendLimit(f *follower) uint64 {
	return max(g.known.commit, g.limit(f, func(f *follower) uint64 { return f.appended }))
}

func (g *group) readLimit(f *follower) uint64 {
	return g.limit(f, func(f *follower) uint64 { return f.read })
}

func (g *group) limit(f *follower, reached func(*follower) uint64) uint64 {
	if g.recoveryState == Confirmed && f.recoveryState == Confirmed {
		return reached(f)
	}
	return quorumValue(g.known.members.voters, func(node uint64) (uint64, RecoveryState) {
		if voter := g.lead.followers[node]; !voter.voteless && !voter.unknownIncarnation {
			return reached(voter), voter.recoveryState
		}
		return 0, Empty
	})
}

func (g *group) showAppended(node uint64, f *follower, index uint64) {
	f.appendedShown = max(f.appendedShown, index)
	g.step(toRaftMessage(node, g.self, &Message{Type: int32(raftpb.MsgAppResp), Term: g.lead.term, Index: index}))
}

func (g *group) showRead(node uint64, f *follower, reads uint64) {
	f.readShown = max(f.readShown, reads)
	g.step(toRaftMessage(node, g.self, &Message{Type: int32(raftpb.MsgHeartbeatResp), Term: g.lead.term, Reads: reads}))
}
