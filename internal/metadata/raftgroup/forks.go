package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A majority that the panel has vouched for (see vouching.go) may lack an entry that was committed, if no client has heard
// of it. A replica that has applied such an entry has forked. The library would never notice: it answers an append from
// before its commit index by acknowledging that index, unseen. So the answer also names the entry's term.
//
// The leader counts a forked follower for nothing, and tells it so. The follower starts again as an empty
// replica, but only once its panel has witnessed that leader, as until then its own history might be the one that lasts.
// That leader may be unable to commit without it. So it is also enough that the panel has witnessed any leader later than the
// follower's log, which rules that log out, and has taken the present leader's seal, which shows that this one lacks nothing.

// forkSealing is for how long a replica seals its elections for that, even in a group that elects without its panel.
// It is short, as such a group must not wait for the stores.
const forkSealing = 5 * time.Second

// noteForks comes before a leader gives up for want of a quorum.
func (g *group) noteForks() {
	for _, f := range g.lead.followers {
		if f.forked {
			g.election.sealsUntil = g.host.rt.Elapsed() + forkSealing
		}
	}
}

// answersUnseen reports whether the library would answer a leader that sends what follows an index by
// acknowledging an entry from before a leap, whose term the replica cannot name until it has applied it.
func (g *group) answersUnseen(index, term uint64) bool {
	return index < g.known.commit && g.applied.Index < g.known.commit && g.applied.Term/TermLeap < term/TermLeap
}

// showsFork reports whether an answer to this leader acknowledges an entry that it does not have.
func (g *group) showsFork(m *Message) bool {
	if m.kind() != raftpb.MsgAppResp || m.Reject || m.LogTerm == 0 || m.LogTerm >= g.known.term || m.Index < g.log.baseIndex {
		return false // Before the log's base, a snapshot replaces whatever the follower has.
	}
	term, _ := g.log.termAt(m.Index)
	return term != m.LogTerm
}

// leaveFork follows the word of a term's leader that this replica has forked.
func (g *group) leaveFork(term uint64) {
	t := g.host.freshWitnessReport()
	if t != nil && g.writes.idle() && g.quorum().MetBy(func(store string) bool {
		return slices.ContainsFunc(t.Witnesses, func(w Witness) bool {
			seen := w.Seen.Of(g.id)
			superseded := seen.GetTerm() == term || seen.GetTerm() > g.log.end().Term && w.Seen.SealOf(g.id).GetTerm() == term
			return w.Name == store && superseded && seen.Founding == g.history.GetFounding() && seen.Recoveries == g.history.GetRecoveries()
		})
	}) {
		g.logger.Warn("this replica has entries that no client has heard of, and that its group has gone on without, so it starts again from the others", "ended", g.known.lastIndex)
		g.startsAgain = true
		g.drop()
		return
	}
	g.host.wantWitnessReport.Notify()
}
