package raftgroup

// reconfirmTicks is how long a member that has its confirmation may take to say so.
const reconfirmTicks = electionTicks / 2

// proposeConfirmations puts the incarnation of each member that is not confirmed into
// the log. It does so again for one that has passed that entry without
// applying it, because a snapshot skipped it.
func (g *group) proposeConfirmations() {
	for _, node := range g.known.members.all() {
		f := g.lead.followers[node]
		if _, answering := g.lead.answering(node); !answering || f.recoveryState == Confirmed {
			continue
		}
		if f.confirmationIndex > min(f.appended, g.known.commit) {
			f.confirmationTick = g.ticks
		}
		if f.confirmationIndex > 0 && g.ticks-f.confirmationTick < reconfirmTicks {
			continue
		}
		if g.node.Propose(encodePayload(confirmationKind, f.incarnation, nil)) == nil {
			g.drain()
			f.confirmationIndex, f.confirmationTick = g.known.lastIndex, g.ticks
		}
	}
}

// confirm notes that the replica has applied the entry with its own incarnation.
func (g *group) confirm() {
	was := g.recoveryState
	g.recoveryState = Confirmed
	if was == Empty {
		g.writes.submit(write{group: g, record: g.newRecord()}, g.ticks)
	}
	if g.lead != nil {
		g.lead.own().recoveryState = Confirmed
		g.lead.release()
	}
}
