package raftgroup

import "go.etcd.io/raft/v3/raftpb"

// tickLeadership goes on leading only while that can lead to commits.
func (g *group) tickLeadership() {
	if g.lead.tick(g.ticks); g.writes.idle() && g.lead.mayQuiesce() {
		return
	}
	supported := isQuorum(g.known.members.voters, g.lead.supporting)
	switch {
	case !supported && isQuorum(g.known.members.voters, g.lead.willing):
		g.stepDown("a quorum needs a replica that started during this term", raftpb.MsgTimeoutNow)
	case !supported && g.ticks-g.lead.sinceTick >= electionTicks:
		// The library would carry on with any majority, and keep those
		// followers from voting for a leader that could commit.
		g.noteForks()
		g.nameSuccessor()
		g.stepDown("too few replicas answer", raftpb.MsgHeartbeatResp)
	case g.writes.stalled(g.ticks):
		g.stepDown("the disk has stalled", raftpb.MsgHeartbeatResp)
	default:
		stamp, ok := g.stamp() // The heartbeats pass it on.
		g.lead.timeUnknown = ok && (stamp.UnixNanos == 0 || stamp.Doubt > 0)
		g.proposeConfirmations()
		g.repeatTransfer()
		g.node.Tick()
	}
}

// nameSuccessor tells the voter that has come furthest to campaign at once. A leader
// that hears nobody may still be heard, and its heartbeats have then kept every
// follower's timer at its start. If the word is lost, those timers do the rest.
func (g *group) nameSuccessor() {
	if successor := g.lead.furthestVoter(); successor != 0 {
		g.send(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(g.self), To: new(successor), Term: new(g.known.term)})
	}
}

// stepDown ends the term by the only means that the library offers: a message
// from the next one. If that is a MsgTimeoutNow, the replica campaigns at once.
func (g *group) stepDown(why string, kind raftpb.MessageType) {
	g.logger.Info("giving up the lead", "term", g.known.term, "why", why)
	g.step(&raftpb.Message{Type: kind.Enum(), From: new(g.self), To: new(g.self), Term: new(g.known.term + 1)})
}
