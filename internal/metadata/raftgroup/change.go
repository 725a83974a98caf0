package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// proposeChange is for an established leader that has applied its last change.
//
// A leader does not remove itself, as the others might never learn that it had:
// it hands over, and names its successor in a NotLeaderError.
func (g *group) proposeChange(change Change) (*answer, error) {
	if change.Node == g.self {
		return nil, g.handOver()
	}
	a := newAnswer()
	if err := g.propose(a.set, func() error { return g.node.ProposeConfChange(change.confChange()) }); err != nil {
		return nil, err
	}
	g.lead.changeIndex = g.known.lastIndex
	return a, nil
}

// handOver tries the voters in turn, and the slow ones last, as the group takes no commands while it waits for such a disk.
func (g *group) handOver() error {
	if successor := g.node.BasicStatus().LeadTransferee; successor != raft.None {
		return &NotLeaderError{Leader: successor}
	}
	voters := slices.DeleteFunc(slices.Concat(g.fitToLead(), g.lead.caughtUp()), func(node uint64) bool {
		return node == g.self || !slices.Contains(g.known.members.voters, node)
	})
	if len(voters) == 0 {
		return ErrOverloaded
	}
	successor := slices.MinFunc(voters, func(a, b uint64) int { return g.lead.followers[a].transfers - g.lead.followers[b].transfers })
	g.lead.transfer(successor)
	return &NotLeaderError{Leader: successor}
}

// changeMembers applies a committed change to the state, and returns it unless
// it had no effect.
func (a *applier) changeMembers(data []byte) *Change {
	change, _ := decodeChange(data)
	next, ok := membersOf(a.state).with(change)
	if !ok {
		return nil
	}
	a.state.Voters, a.state.Learners = next.voters, next.learners
	return &change
}

// membersChanged tells the library of an applied change.
func (g *group) membersChanged(index uint64, change Change) {
	if index <= g.known.restored {
		return // The library has moved on to a later snapshot's members.
	}
	g.node.ApplyConfChange(change.confChange())
	next, _ := g.known.members.with(change)
	g.setMembers(next)
	if g.lead == nil {
		return
	}
	if !next.has(g.self) {
		g.endLeadership()
		return
	}
	if g.lead.track(next); change.Kind == Remove {
		g.proposeSecret()
	}
	g.lead.release()
	g.lead.askForRead() // A round of reads may be waiting for the member that has left.
}

func (g *group) setMembers(next members) {
	g.known.members, g.election.grants = next, nil
	for node := range g.contacts {
		if !next.has(node) {
			delete(g.contacts, node)
		}
	}
}
