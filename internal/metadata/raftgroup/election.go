package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/timeline"
)

// election holds the votes for a replica until they may be counted, and what it needs to judge them.
type election struct {
	// candidateIncarnation is the incarnation that last asked for a vote.
	candidateIncarnation uint64
	grants               []grant
	// campaignTick is when the replica last asked for pre-votes.
	campaignTick int
	// knownIncarnations is the replica's contacts as they were when it last became a candidate.
	knownIncarnations map[uint64]contact
	// witnessed is set if the last votes that were counted needed the witnesses' consent.
	witnessed bool
	// objection is the witnesses' reason, if they last refused and there has been no leader since.
	objection Objection
	// marksMetUntilTick is until when the last count in which the voters' marks had no objection stands for an incomplete one.
	marksMetUntilTick int
	// logged is the last kind that the log was told of in that time.
	logged  timeline.Objection
	consent consent
	sealing *sealing
	// sealsUntil is set when the replica gives up the lead beside a forked follower (see forks.go).
	sealsUntil time.Duration
	// unsealed is why the last round of seals has found no quorum, if there has been no leader since.
	unsealed Objection
	// awaitedStore is one that the replica last lacked, although a quorum of its panel had answered (see wholepanel.go).
	awaitedStore string
	// bareSinceTick is when the replica first had a majority that was no quorum, since it last knew a leader.
	bareSinceTick int
	// leaptTo is the term of its last leap, and vouched are the voters of the last such majority that was counted (see vouching.go).
	leaptTo uint64
	vouched []uint64
	// firstPanel is the one that the witnesses who last allowed this replica to lead would make.
	firstPanel *timeline.Panel
	// stores are all that there were then. They vouch for a group that has no panel yet.
	stores []string
}

// grant is a vote or pre-vote for this replica that the library has not seen yet.
type grant struct {
	vote          *raftpb.Message
	recoveryState RecoveryState
	forgotten     *Position
}

// suspectsLeader reports whether the replica follows a node that its host suspects, or will
// suspect within so many ticks.
func (g *group) suspectsLeader(within int64) bool {
	return g.lead == nil && g.known.leader != raft.None && g.host.liveness.suspects(g.known.leader, g.host.ticks.Load()+within)
}

// hurryElection gives up a suspected leader. The other voters do so at about the same time, so
// they campaign in turn, a tick apart. The order differs between groups that are to be shared out.
func (g *group) hurryElection() {
	others := slices.DeleteFunc(slices.Clone(g.known.members.voters), func(node uint64) bool { return node == g.known.leader })
	if own := slices.Index(others, g.self); own >= 0 {
		g.timer.hurry(g.ticks, (own+g.rotation())%len(others))
	}
	_ = g.node.ForgetLeader()
}

// releaseLeader lets the library answer a candidate, which it refuses to while it knows a
// leader. A voter does so a tick sooner than it would campaign, as its ticks may fall later.
func (g *group) releaseLeader() {
	if g.suspectsLeader(1) {
		g.hurryElection()
	} else if g.timer.timedOut(g.ticks) {
		_ = g.node.ForgetLeader() // A leader ignores it.
	}
}

func (g *group) tickElection() {
	if g.suspectsLeader(0) {
		g.hurryElection()
	}
	if g.timer.hurried(g.ticks) && !g.writes.idle() || !g.timer.fire(g.ticks, len(g.known.members.voters)) {
		return
	}
	g.election.grants = nil
	switch {
	case !slices.Contains(g.known.members.voters, g.self):
		_ = g.node.ForgetLeader() // Like Campaign, it has no way to fail.
	case g.writes.idle():
		g.election.campaignTick = g.ticks
		_ = g.node.Campaign()
	}
}

// yieldToRival follows a pre-vote for another replica: this one gives up its own, if that has been waiting.
// A slow voter answers all who wait at the same moment, and they would then split the vote every time.
// Two that have split it once may also try again in the same tick, and then the higher id gives way.
func (g *group) yieldToRival(rival uint64) {
	if g.known.role == raft.StatePreCandidate && (g.ticks > g.election.campaignTick || g.known.vote == g.self && rival < g.self) {
		g.election.grants = nil // Without its own among them, later ones count for nothing.
	}
}

// gateCandidate takes a peer's request for this replica's vote or pre-vote.
func (g *group) gateCandidate(from uint64, m *Message) {
	switch {
	case g.voteless():
	case m.kind() == raftpb.MsgVote && m.Term == g.known.term && g.known.vote == from:
		// The library would repeat its vote. But the candidate may be back with
		// an old disk, and must not lead the same term twice.
	case m.kind() == raftpb.MsgVote && m.Term == g.known.term && g.known.role == raft.StateCandidate:
		g.timer.retrySoon(g.ticks) // The vote is split. If the other candidate wins after all, it will say so.
	case !g.writes.full():
		g.election.candidateIncarnation = m.Incarnation
		g.releaseLeader()
		g.learnCommit(from, m.Applied)
		g.step(toRaftMessage(from, g.self, m))
	}
}

// learnCommit lets a learner without a leader hear from a candidate that its promotion has committed. If its log is
// the longest, it refuses the votes that the others need, and must campaign itself. The library takes a
// commit index only from a leader, so the candidate passes for one for a moment.
func (g *group) learnCommit(candidate uint64, applied *Position) {
	if applied.GetIndex() <= g.known.commit || g.node.BasicStatus().Lead != raft.None || !g.writes.idle() || !slices.Contains(g.known.members.learners, g.self) {
		return
	}
	if term, ok := g.log.termAt(applied.Index); ok && term == applied.Term {
		g.step(toRaftMessage(candidate, g.self, &Message{Type: int32(raftpb.MsgHeartbeat), Term: g.node.BasicStatus().GetTerm(), Commit: applied.Index}))
		_ = g.node.ForgetLeader()
	}
}

// gateVoter takes a peer's answer to a request for its vote or pre-vote.
func (g *group) gateVoter(from uint64, m *Message) {
	switch {
	case m.Reject:
		g.step(toRaftMessage(from, g.self, m))
	case m.CandidateIncarnation != g.incarnation:
	case m.kind() == raftpb.MsgPreVoteResp || !g.election.isUnknownIncarnation(from, m):
		g.gateVote(toRaftMessage(from, g.self, m), RecoveryState(m.RecoveryState), m.Forgotten)
	case m.Term == g.known.term && g.known.role == raft.StateCandidate:
		g.timer.retrySoon(g.ticks) // In the next campaign it will count.
	}
}

// gateVote takes a granted vote, which the library sees only once countVotes lets it.
func (g *group) gateVote(vote *raftpb.Message, recoveryState RecoveryState, forgotten *Position) {
	k, e := &g.known, &g.election
	wanted := vote.GetType() == raftpb.MsgPreVoteResp && k.role == raft.StatePreCandidate && vote.GetTerm() == k.term+1 ||
		vote.GetType() == raftpb.MsgVoteResp && k.role == raft.StateCandidate && vote.GetTerm() == k.term
	if _, repeated := e.granted(vote.GetFrom()); !wanted || repeated || !k.members.has(vote.GetFrom()) {
		return
	}
	e.grants = append(e.grants, grant{vote, recoveryState, forgotten})
	g.countVotes()
}

// countVotes holds granted votes back until they are a quorum or vouched for, and this replica's own,
// which says that its term is durable, is among them. The panel must agree too. If the quorum rests
// on disks that may be old, so must the voters' marks, and every other store that answers.
func (g *group) countVotes() {
	voters, e := g.known.members.voters, &g.election
	_, own := e.granted(g.self)
	if own && g.voteless() {
		g.objectWithoutVote()
	}
	bare := !isQuorum(voters, e.granted)
	if !own || g.voteless() || bare && !g.isVouchedFor() {
		return
	}
	if e.witnessed = g.disputed || g.doubted || !isConfirmedMajority(voters, e.granted); e.witnessed && !g.witnessesAllow() {
		return
	}
	if !e.witnessed && !g.panelConsents() {
		return
	}
	need := g.panelNeed()
	if !g.panelAnswers(need) || g.leapsFirst(bare) {
		return
	}
	if !g.sealed(need) {
		return
	}
	if e.vouched = nil; bare {
		e.vouched = g.vouchedVoters()
	}
	for _, held := range e.grants {
		g.step(held.vote)
	}
	e.grants = nil
}

func (e *election) granted(node uint64) (RecoveryState, bool) {
	for _, held := range e.grants {
		if held.vote.GetFrom() == node {
			return held.recoveryState, true
		}
	}
	return Empty, false
}
