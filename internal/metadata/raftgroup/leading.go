package raftgroup

import (
	"context"

	"go.etcd.io/raft/v3"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
)

func (g *group) beginLeadership() {
	g.lead = &leadership{
		self: g.self, node: g.node, known: &g.known, hostTicks: &g.host.ticks,
		term: g.known.term, sinceTick: g.ticks, now: g.ticks, vouched: g.election.vouched,
	}
	g.lead.track(g.known.members)
	*g.lead.own() = follower{heard: true, heardTick: g.ticks, incarnation: g.incarnation, recoveryState: g.recoveryState, vouched: g.election.vouched != nil}
	g.logger.Debug("leading", "term", g.known.term)
	// It comes before any command, and before any replica is confirmed.
	if g.election.witnessed || g.acceptedRecoveries() > 0 {
		g.proposeTimeline()
	}
	g.proposeSecret()
}

func (g *group) endLeadership() {
	if g.lead == nil {
		return
	}
	g.lead.reads.fail(g.notLeader())
	for _, p := range g.lead.held {
		p.Done(nil, g.notLeader())
	}
	g.lead = nil
	g.timer.postpone(g.ticks)
	g.proposals.setDeadline(g.ticks + lingerTicks)
}

func (g *group) leadsIn(term uint64) bool { return g.lead != nil && g.lead.term == term }

// established reports whether the replica leads, and has applied all that
// earlier leaders committed.
func (g *group) established() bool { return g.leadsIn(g.applied.Term) }

// notLeader names no leader that has gone quiet: whoever went there might wait in vain.
func (g *group) notLeader() error {
	if g.objection().Kind == timeline.Objection_OBJECTION_TOO_FEW_STORES {
		return &NotLeaderError{LacksPanel: true}
	}
	if g.known.leader == g.self || g.ticks-g.contacts[g.known.leader].tick > quietTicks || g.suspectsLeader(0) {
		return &NotLeaderError{}
	}
	return &NotLeaderError{Leader: g.known.leader}
}

// Leading returns the term in which this node leads the group, once it has
// applied everything from earlier terms. It may already have been replaced.
func (h *Host) Leading(group uint32) (term uint64, ok bool) {
	g := h.group(group)
	g.do(func() {
		if ok = g.established(); ok {
			term = g.lead.term
		}
	})
	return term, ok
}

// AwaitSuccessor returns a group's leader once this host suspects a node and follows another, or zero when ctx ends.
func (h *Host) AwaitSuccessor(ctx context.Context, group uint32, suspect uint64) (leader uint64) {
	for ctx.Err() == nil {
		var changed chan struct{}
		pause, g := task.Forever, h.group(group)
		g.do(func() {
			if changed = g.leaderChanged; g.known.leader == suspect || g.known.leader == raft.None {
				return
			}
			if pause = tickInterval; h.liveness.suspects(suspect, h.ticks.Load()+1) { // Suspicion grows with the ticks.
				leader = g.known.leader
			}
		})
		if leader != raft.None {
			break
		}
		h.rt.Wait(ctx, changed, pause)
	}
	return leader
}

// TransferLeadership asks a voter to take over, if this node leads the group.
func (h *Host) TransferLeadership(group uint32, to uint64) {
	g := h.group(group)
	g.do(func() {
		if g.lead != nil {
			g.lead.transfer(to)
		}
	})
}
