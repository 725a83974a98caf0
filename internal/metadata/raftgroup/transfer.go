package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A group takes no commands during a transfer of its lead, and one that fails costs it a second.
const (
	// firstUnfitTicks lie between the first attempt to hand a follower the lead and the second.
	firstUnfitTicks, longestUnfitTicks = 3 * electionTicks, 120 * electionTicks
)

// able returns the members that could take over at once.
func (l *leadership) able() []uint64 {
	return slices.DeleteFunc(l.caughtUp(), func(node uint64) bool {
		f := l.followers[node]
		return f.slow || l.now < f.unfitUntilTick
	})
}

// fitToLead returns GroupStatus.FitToLead.
func (g *group) fitToLead() []uint64 {
	unwell := g.host.verdict.Load().Unwell
	return slices.DeleteFunc(g.lead.able(), func(node uint64) bool { return slices.Contains(unwell, node) })
}

// mayTakeOver returns the other voters among some members, and none while a transfer is under way.
func (g *group) mayTakeOver(members []uint64) []uint64 {
	if g.node.BasicStatus().LeadTransferee != 0 {
		return nil
	}
	return slices.DeleteFunc(members, func(node uint64) bool {
		return node == g.self || !slices.Contains(g.known.members.voters, node) || g.awaitsRemoval(node)
	})
}

// transfer asks a follower to take over. If the term goes on, that has failed, for whatever
// reason. So the follower is left alone for longer each time.
func (l *leadership) transfer(to uint64) {
	if f := l.followers[to]; f != nil && to != l.self && to != l.node.BasicStatus().LeadTransferee {
		f.unfitUntilTick = l.now + min(firstUnfitTicks<<(2*min(f.transfers, 3)), longestUnfitTicks)
		f.transfers++
	}
	l.node.TransferLeader(to)
}

// repeatTransfer tells the successor again to campaign. The library does so only once, and a
// follower ignores that while it has yet to apply a change of members.
func (g *group) repeatTransfer() {
	to := g.node.BasicStatus().LeadTransferee
	if f := g.lead.followers[to]; f != nil && f.appendedShown >= g.known.lastIndex {
		g.send(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(g.self), To: new(to), Term: new(g.known.term)})
	}
}

func (g *group) handOverToFitVoter() {
	if fit := g.mayTakeOver(g.fitToLead()); len(fit) > 0 {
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
