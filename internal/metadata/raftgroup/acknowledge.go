package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// gateAnswer takes a follower's answer to an append or a heartbeat.
//
// The library commits by simple majority, which is a quorum only among confirmed replicas.
// So it is shown an answer in full only if both the follower and the leader are confirmed.
// Otherwise the answer is capped at what a quorum (see isQuorum) has reached anyway, and
// release shows the rest later.
func (g *group) gateAnswer(from uint64, m *Message) {
	if m.Term > g.known.term {
		g.step(toRaftMessage(from, g.self, m))
		return
	}
	if g.lead == nil || m.Term < g.known.term || m.Index > g.known.lastIndex && !g.showsFork(m) || m.Reads > g.lead.own().read {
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
	if f.forked = f.forked || g.showsFork(m); f.forked {
		return
	}
	g.lead.takeAnswer(from, m, g.election.isUnknownIncarnation(from, m))
	if first {
		g.proposeConfirmations()
	}
}

func (l *leadership) takeAnswer(from uint64, m *Message, unknownIncarnation bool) {
	f := l.followers[from]
	f.heardTick, f.recoveryState = l.now, max(f.recoveryState, RecoveryState(m.RecoveryState))
	f.voteless, f.slow = m.Voteless && f.recoveryState != Confirmed, m.Slow
	f.lagTicks = int(m.LagTicks)
	f.hearMeasures(m)
	f.unknownIncarnation = unknownIncarnation && f.recoveryState != Confirmed
	f.vouched = !unknownIncarnation && slices.Contains(l.vouched, from)

	switch {
	case m.kind() == raftpb.MsgHeartbeatResp:
		f.read, f.heartbeatSinceAppend = max(f.read, m.Reads), true
		l.showRead(from, f, min(f.read, l.readLimit(f)))
	case m.Reject:
		l.step(toRaftMessage(from, l.self, m))
	case m.Index > 0: // Zero answers a message of an earlier term, and acknowledges nothing.
		if f.appended = max(f.appended, m.Index); f.appended >= l.known.commit {
			f.catchUp = catchUp{}
		}
		l.showAppended(from, f, min(f.appended, l.appendLimit(f)))
	}
	l.release()
}

// takeOwnAppend takes the library's note that the leader's own log is durable up to an index.
func (l *leadership) takeOwnAppend(m *raftpb.Message) {
	l.own().appended = m.GetIndex()
	l.step(m)
	l.release()
}

// release tells the library what it may now know of earlier answers.
func (l *leadership) release() {
	for _, nodes := range [][]uint64{l.known.members.voters, l.known.members.learners} {
		for _, node := range nodes {
			f := l.followers[node]
			if node == l.self || f.appended == f.appendedShown && f.read == f.readShown {
				continue
			}
			if index := min(f.appended, l.appendLimit(f)); index > f.appendedShown {
				l.showAppended(node, f, index)
			}
			if reads := min(f.read, l.readLimit(f)); reads > f.readShown {
				l.showRead(node, f, reads)
			}
		}
	}
}

func (l *leadership) appendLimit(f *follower) uint64 {
	return max(l.known.commit, l.limit(f, func(f *follower) uint64 { return f.appended }))
}

func (l *leadership) readLimit(f *follower) uint64 {
	return l.limit(f, func(f *follower) uint64 { return f.read })
}

// limit returns how much of what a follower has reached the library may be shown.
func (l *leadership) limit(f *follower, reached func(*follower) uint64) uint64 {
	if l.own().standing() == Confirmed && f.standing() == Confirmed {
		return reached(f)
	}
	return quorumValue(l.known.members.voters, func(node uint64) (uint64, RecoveryState) {
		if voter := l.followers[node]; !voter.voteless && !voter.unknownIncarnation {
			return reached(voter), voter.standing()
		}
		return 0, Empty
	})
}

func (l *leadership) showAppended(node uint64, f *follower, index uint64) {
	f.appendedShown = max(f.appendedShown, index)
	l.step(newAcknowledgement(node, l.self, l.term, index))
}

func (l *leadership) showRead(node uint64, f *follower, reads uint64) {
	f.readShown = max(f.readShown, reads)
	l.step(toRaftMessage(node, l.self, &Message{Type: int32(raftpb.MsgHeartbeatResp), Term: l.term, Reads: reads}))
}
