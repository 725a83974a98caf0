package raftgroup

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/timeline"
)

// GroupStatus is one replica's account of its group.
type GroupStatus struct {
	Group                            uint32
	Leader, Term, Applied, Committed uint64
	RecoveryState                    RecoveryState
	Voters, Learners                 []uint64
	// End is the last entry of the log.
	End *Position
	// CaughtUp is set on the leader: the members, itself included, that are
	// confirmed, answer, are being sent entries as they come, and apply them.
	CaughtUp []uint64
	// FitToLead are those of them that are not slow, and have not just failed to take over.
	FitToLead []uint64
	// Outrun is set on the leader: the members whose last snapshot was in vain,
	// because the log grew by more than could be kept for them.
	Outrun []uint64
	// Stalled is set while the replica has been waiting for its disk for several seconds.
	Stalled bool
	// Waiting tells an operator why the group cannot elect or commit. It is
	// empty while it can.
	Waiting string
	// NoQuorum is set if the reason is that too few members answer.
	NoQuorum bool
	// Backlog is how long the leader's oldest proposal has been waiting.
	Backlog time.Duration
	// Objection is set on a replica that has the votes to lead, but not the witnesses' consent.
	Objection Objection
	// Panel is the one that the replica has applied, or nil.
	Panel *timeline.Panel
	// Founded is set once the replica has applied the beginning of its group's first timeline.
	Founded bool
	// Estranged is set on a replica without a leader that hears a peer which has not been through the same recovery.
	Estranged bool
	// TimeUnknown is set on a leader that cannot tell the time.
	TimeUnknown bool
	// HeldByClocks is set on a leader that does not move its group, as most of the planned members' clocks are wrong.
	HeldByClocks bool
}

// Status describes every replica, in order of group.
func (h *Host) Status() []GroupStatus {
	var all []GroupStatus
	for _, g := range h.allGroups() {
		g.do(func() {
			if !g.applied.Dropped {
				all = append(all, g.status())
			}
		})
	}
	return all
}

func (g *group) status() GroupStatus {
	k, waiting := g.known, g.waiting()
	return GroupStatus{
		Group: g.id, Leader: k.leader, Term: k.term, Applied: g.applied.Index, Committed: k.commit, RecoveryState: g.recoveryState,
		Voters: slices.Clone(k.members.voters), Learners: slices.Clone(k.members.learners), End: g.log.end(),
		CaughtUp: g.lead.applying(g.lead.caughtUp()), TimeUnknown: g.established() && g.lead.timeUnknown, Backlog: g.backlog(), Objection: g.objection(), Founded: g.history != nil,
		HeldByClocks: g.heldByClocks(), FitToLead: g.fitToLead(), Outrun: g.outrun(), Stalled: g.waitsForDisk(stalledTicks, hungTicks),
		Panel: g.history.GetPanel(), Estranged: g.isEstranged(), Waiting: waiting, NoQuorum: waiting != "" && slices.Contains(k.members.voters, g.self) && !isQuorum(k.members.voters, g.inContact),
	}
}

func (g *group) heldByClocks() bool {
	if !g.established() || g.host.config.Planned == nil {
		return false
	}
	planned := g.host.config.Planned(g.id)
	return !g.known.members.are(planned) && g.clocksHoldMove(planned)
}
