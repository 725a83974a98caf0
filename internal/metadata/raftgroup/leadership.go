package raftgroup

// leadership is what a leader knows, and forgets when its term ends.
type leadership struct {
	term      uint64
	sinceTick int
	// followers has an entry for each member, the leader included.
	followers map[uint64]*follower
	reads     reads
	// changeIndex is where the latest change of members stands in the log.
	changeIndex uint64
	// timeUnknown is set if it could not tell the time at the last tick.
	timeUnknown bool
}

// follower is what one boot of a member has said in this term.
type follower struct {
	heard         bool
	heardTick     int
	incarnation   uint64
	recoveryState RecoveryState
	// Neither a voteless member nor a stranger is part of any quorum.
	voteless, unknownIncarnation bool
	// appended and read are what it has acknowledged; the shown ones are as
	// much of that as the library has been told.
	appended, appendedShown uint64
	read, readShown         uint64
	// readAsked is the latest read that it was asked to confirm, or spared.
	readAsked uint64
	// commitSent is the highest commit index that it has been sent.
	commitSent uint64
	// The latest entry proposed to confirm it.
	confirmationIndex uint64
	confirmationTick  int
	// emptyAppendTick is when it was last sent an append without entries.
	emptyAppendTick int
	// beatSinceAppend says that it has answered a heartbeat since it was last sent entries.
	beatSinceAppend bool
}

func (g *group) beginLeadership() {
	g.lead = &leadership{term: g.known.term, sinceTick: g.ticks, followers: map[uint64]*follower{}}
	g.lead.track(g.known.members)
	*g.lead.followers[g.self] = follower{heard: true, heardTick: g.ticks, incarnation: g.incarnation, recoveryState: g.recoveryState}
	g.logger.Debug("leading", "term", g.known.term)
	// It comes before any command, and before any replica is confirmed.
	if g.election.witnessed || g.acceptedRecoveries() > 0 {
		g.proposeTimeline()
	}
}

func (g *group) endLeadership() {
	if g.lead == nil {
		return
	}
	g.lead.reads.fail(g.notLeader())
	g.lead = nil
	g.postponeElection()
	for _, p := range g.proposals {
		p.deadline = min(p.deadline, g.ticks+lingerTicks)
	}
}

func (l *leadership) track(m members) {
	followers := map[uint64]*follower{}
	for _, node := range m.all() {
		if followers[node] = l.followers[node]; followers[node] == nil {
			followers[node] = &follower{}
		}
	}
	l.followers = followers
}

func (g *group) leadsIn(term uint64) bool { return g.lead != nil && g.lead.term == term }

// established reports whether the replica leads, and has applied all that
// earlier leaders committed.
func (g *group) established() bool { return g.leadsIn(g.applied.Term) }

// notLeader names no leader that has gone quiet: whoever went there might wait in vain.
func (g *group) notLeader() error {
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

// Successor returns a group's leader if this host suspects a node and follows another, or else zero.
func (h *Host) Successor(group uint32, suspect uint64) (leader uint64) {
	g := h.group(group)
	g.do(func() {
		if g.known.leader != suspect && h.liveness.suspects(suspect, h.ticks.Load()+1) {
			leader = g.known.leader
		}
	})
	return leader
}

// TransferLeadership asks a voter to take over, if this node leads the group.
func (h *Host) TransferLeadership(group uint32, to uint64) {
	g := h.group(group)
	g.do(func() {
		if g.lead != nil {
			g.node.TransferLeader(to)
		}
	})
}
