package raftgroup

import (
	"context"
	"slices"
)

// TargetConfig is where a group's members should go.
type TargetConfig struct {
	// Term is that of the leadership in which the target was learned. A target from
	// an earlier term may have been overtaken by another leader's.
	Term    uint64
	Members []uint64
	// Unadmitted are those of the members that must not be given a vote yet.
	Unadmitted []uint64
}

// Reconcile makes the next change towards a target, if that is safe now. It keeps no state:
// any leader goes on from the members that it finds. Calls for one group must
// not overlap, and its machine must accept an empty command.
//
// The group has arrived once the target's members are the voters, nobody else is
// a member, and a quorum would remember so after a crash.
func (h *Host) Reconcile(ctx context.Context, group uint32, target TargetConfig) (arrived bool, err error) {
	// After this, every later leader learns the same target or a newer one.
	view, err := h.Read(ctx, group)
	if err != nil {
		return false, err
	}
	view.Close()
	var p *answer
	err = &NotLeaderError{}
	g := h.group(group)
	if g.do(func() { arrived, p, err = g.reconcile(target) }); p != nil {
		_, err = h.await(ctx, p)
	} else if arrived {
		// A replica writes down what is committed only with its next entry. Without
		// one, all might restart and wait for the vote of a member that has left.
		_, err = h.Propose(ctx, group, nil)
	}
	return arrived && err == nil, err
}

func (g *group) reconcile(target TargetConfig) (arrived bool, p *answer, err error) {
	if !g.established() || g.lead.term != target.Term {
		return false, nil, g.notLeader()
	}
	if g.lead.changeIndex > g.applied.Index {
		return false, nil, ErrOverloaded
	}
	if change, ok := g.nextChange(target); ok {
		p, err = g.proposeChange(change)
		return false, p, err
	}
	return g.known.members.are(target.Members), nil, nil
}

// NeedsReconcile reports whether Reconcile would now have anything to do or to tell, if all
// these members were admitted. It costs no message, and so can be asked all the
// while that a move waits.
func (h *Host) NeedsReconcile(group uint32, members []uint64) (needsReconcile bool) {
	g := h.group(group)
	g.do(func() {
		if g.established() {
			_, ok := g.nextChange(TargetConfig{Members: members})
			needsReconcile = ok || g.known.members.are(members)
		}
	})
	return needsReconcile
}

func (g *group) nextChange(target TargetConfig) (Change, bool) {
	change, ok := g.known.members.nextChange(target, g.lead.caughtUp(), g.self)
	changesVoters := change.Kind == Promote || slices.Contains(g.known.members.voters, change.Node)
	return change, ok && (!changesVoters || !g.clocksHoldMove(target.Members))
}

// clocksHoldMove reports whether the group would lose its time with these voters, as most of their clocks are wrong.
func (g *group) clocksHoldMove(voters []uint64) bool {
	now, _ := g.host.clocks.tell(g.id, g.known.members.voters)
	return now != 0 && g.host.clocks.mostDiffer(voters, now)
}

// are reports whether these are the voters, and nobody else is a member.
func (m members) are(voters []uint64) bool {
	return len(m.learners) == 0 && slices.Equal(m.voters, slices.Sorted(slices.Values(voters)))
}

// nextChange adds before it removes, and makes no change after which the
// members that have caught up would be no majority.
func (m members) nextChange(target TargetConfig, caughtUp []uint64, leader uint64) (Change, bool) {
	var changes []Change
	propose := func(kind ChangeKind, nodes []uint64, wanted func(uint64) bool) {
		for _, node := range nodes {
			if wanted(node) {
				changes = append(changes, Change{kind, node})
			}
		}
	}
	stays, isCaughtUp := among(target.Members), among(caughtUp)
	propose(Remove, m.learners, func(node uint64) bool { return !stays(node) })
	propose(AddLearner, target.Members, func(node uint64) bool { return !m.has(node) })
	propose(Promote, m.learners, func(node uint64) bool {
		return stays(node) && isCaughtUp(node) && !slices.Contains(target.Unadmitted, node)
	})
	if !slices.ContainsFunc(target.Members, func(node uint64) bool { return !slices.Contains(m.voters, node) }) {
		propose(Remove, m.voters, func(node uint64) bool { return !stays(node) && !isCaughtUp(node) })
		propose(Remove, m.voters, func(node uint64) bool { return !stays(node) && node != leader })
		propose(Remove, m.voters, func(node uint64) bool { return !stays(node) })
	}
	for _, change := range changes {
		next, ok := m.with(change)
		if ok && isQuorum(next.voters, func(node uint64) (RecoveryState, bool) { return Confirmed, isCaughtUp(node) }) {
			return change, true
		}
	}
	return Change{}, false
}

func among(nodes []uint64) func(uint64) bool {
	return func(node uint64) bool { return slices.Contains(nodes, node) }
}
