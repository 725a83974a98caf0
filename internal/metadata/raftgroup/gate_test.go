package raftgroup_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// fakePeer takes a node's place, so that a test can say just what it likes, when
// it likes, to the one real node that is left.
type fakePeer struct {
	*cluster
	id            uint64
	subject       *node
	incarnation   uint64
	recoveryState raftgroup.RecoveryState
	heard         []*raftgroup.Message
}

// stage keeps the leader of three, and turns the others into confirmed puppets.
func stage(c *cluster) (subject *node, first, second *fakePeer) {
	subject = c.settle(c.nodes...)
	var puppets []*fakePeer
	for _, n := range c.without(subject) {
		c.crash(n)
		p := &fakePeer{cluster: c, id: n.id, subject: subject, incarnation: 1, recoveryState: raftgroup.Confirmed}
		mux := rpc.Mux{}
		rpc.Handle(mux, rpc.Route{Name: "raft.envelope"}, func(_ context.Context, e *raftgroup.Envelope) (rpc.Message, error) {
			p.heard = append(p.heard, e.Messages...)
			return nil, nil
		})
		c.network.Serve(c.director, address(n.id), mux)
		puppets = append(puppets, p)
	}
	return subject, puppets[0], puppets[1]
}

func (p *fakePeer) say(kind raftpb.MessageType, m *raftgroup.Message) {
	m.Type, m.Group, m.Incarnation, m.RecoveryState = int32(kind), theGroup, p.incarnation, uint32(p.recoveryState)
	envelope := &raftgroup.Envelope{From: p.id, Messages: []*raftgroup.Message{m}}
	p.must(p.network.From(p.director, address(p.id)).Send(address(p.subject.id), rpc.Route{Name: "raft.envelope"}, envelope))
	p.sleep(30 * time.Millisecond)
}

// latest returns the last message of a kind, or nil.
func (p *fakePeer) latest(kind raftpb.MessageType) *raftgroup.Message {
	for _, m := range slices.Backward(p.heard) {
		if m.Group == theGroup && m.Type == int32(kind) {
			return m
		}
	}
	return nil
}

func (p *fakePeer) await(kind raftpb.MessageType) *raftgroup.Message {
	p.until(kind.String(), func() bool { return p.latest(kind) != nil })
	return p.latest(kind)
}

func (p *fakePeer) grant(request, vote raftpb.MessageType) {
	m := p.await(request)
	p.say(vote, &raftgroup.Message{Term: m.Term, CandidateIncarnation: m.Incarnation})
}

func TestCandidateCannotWinOneTermTwice(t *testing.T) {
	play(t, 3, func(c *cluster) {
		_, candidate, _ := stage(c)
		candidate.say(raftpb.MsgVote, &raftgroup.Message{Term: 50, LogTerm: 49, Index: 1000, Forced: true})
		c.check(!candidate.await(raftpb.MsgVoteResp).Reject, "the first request was refused")
		candidate.heard, candidate.incarnation = nil, 2
		candidate.say(raftpb.MsgVote, &raftgroup.Message{Term: 50, LogTerm: 49, Index: 1000, Forced: true})
		c.check(candidate.latest(raftpb.MsgVoteResp) == nil, "the candidate's next incarnation was answered too")
	})
}

func TestVoteForAnEarlierIncarnationDoesNotCount(t *testing.T) {
	play(t, 3, func(c *cluster) {
		subject, voter, _ := stage(c)
		voter.grant(raftpb.MsgPreVote, raftpb.MsgPreVoteResp)
		request := voter.await(raftpb.MsgVote)
		voter.say(raftpb.MsgVoteResp, &raftgroup.Message{Term: request.Term, CandidateIncarnation: request.Incarnation + 1})
		c.check(subject.status().Leader == 0, "it was elected by a vote for another incarnation")
		voter.grant(raftpb.MsgVote, raftpb.MsgVoteResp)
		c.check(subject.status().Leader == subject.id, "it was not elected by a vote of its own")
	})
}

func TestUnconfirmedLeaderNeedsOneMore(t *testing.T) {
	play(t, 3, func(c *cluster) {
		subject, first, second := stage(c)
		c.crash(subject)
		c.start(subject)
		c.until("an election", func() bool {
			first.grant(raftpb.MsgPreVote, raftpb.MsgPreVoteResp)
			second.grant(raftpb.MsgPreVote, raftpb.MsgPreVoteResp)
			return first.latest(raftpb.MsgVote) != nil
		})
		first.heard = slices.DeleteFunc(first.heard, func(m *raftgroup.Message) bool { return m.Type == int32(raftpb.MsgApp) })
		first.grant(raftpb.MsgVote, raftpb.MsgVoteResp)
		second.grant(raftpb.MsgVote, raftpb.MsgVoteResp)
		appended := first.await(raftpb.MsgApp)
		index := appended.Index + 1
		first.say(raftpb.MsgAppResp, &raftgroup.Message{Term: appended.Term, Index: index})
		c.check(subject.status().Committed < index, "it committed with one follower")
		second.say(raftpb.MsgAppResp, &raftgroup.Message{Term: appended.Term, Index: index})
		c.check(subject.status().Committed == index, "it did not commit with both")
	})
}

// stageRestarted has two unconfirmed puppets encourage the subject to campaign.
func stageRestarted(c *cluster) (subject *node, first, second *fakePeer) {
	subject, first, second = stage(c)
	first.recoveryState, second.recoveryState = raftgroup.Unconfirmed, raftgroup.Unconfirmed
	first.grant(raftpb.MsgPreVote, raftpb.MsgPreVoteResp)
	second.grant(raftpb.MsgPreVote, raftpb.MsgPreVoteResp)
	first.grant(raftpb.MsgVote, raftpb.MsgVoteResp)
	first.heard = nil
	return subject, first, second
}

func TestUnknownIncarnationsVoteOnlyHastensTheNextCampaign(t *testing.T) {
	play(t, 3, func(c *cluster) {
		subject, first, second := stageRestarted(c)
		second.incarnation++
		second.grant(raftpb.MsgVote, raftpb.MsgVoteResp)
		c.check(subject.status().Leader == 0, "it was elected by an unknown incarnation")
		c.sleep(2 * moment)
		c.check(first.latest(raftpb.MsgPreVote) != nil, "it waits for a whole timeout")
	})
}

func TestLeaderThatNeedsAnUnknownIncarnationCampaignsAtOnce(t *testing.T) {
	play(t, 3, func(c *cluster) {
		subject, first, second := stageRestarted(c)
		second.grant(raftpb.MsgVote, raftpb.MsgVoteResp)
		appended := first.await(raftpb.MsgApp)
		second.incarnation++
		for _, p := range []*fakePeer{first, second} {
			p.say(raftpb.MsgAppResp, &raftgroup.Message{Term: appended.Term, Index: appended.Index + 1})
		}
		c.check(subject.status().Committed <= appended.Index, "it committed with an unknown incarnation")
		c.sleep(moment)
		c.check(first.latest(raftpb.MsgVote) != nil, "it waits for a whole timeout")
		first.grant(raftpb.MsgVote, raftpb.MsgVoteResp)
		second.grant(raftpb.MsgVote, raftpb.MsgVoteResp)
		c.check(subject.status().Leader == subject.id, "the incarnation has remained unknown")
	})
}

func TestVotelessAnswerDoesNotCountThoughItsIncarnationIsKnown(t *testing.T) {
	play(t, 3, func(c *cluster) {
		subject, first, second := stageRestarted(c)
		second.grant(raftpb.MsgVote, raftpb.MsgVoteResp)
		appended := first.await(raftpb.MsgApp)
		first.say(raftpb.MsgAppResp, &raftgroup.Message{Term: appended.Term, Index: appended.Index + 1})
		second.say(raftpb.MsgAppResp, &raftgroup.Message{Term: appended.Term, Index: appended.Index + 1, Voteless: true})
		c.check(subject.status().Committed <= appended.Index, "it committed with a replica that has left")
	})
}

// proposeInVain leaves the subject with an entry that nobody else has.
func proposeInVain(c *cluster, subject *node) *task.Future[string] {
	proposed := task.Start(c.director, func() (string, error) { return c.propose(subject, 0) })
	c.sleep(30 * time.Millisecond)
	return proposed
}

func TestHeartbeatCommitsOnlyWhatThisIncarnationAcknowledged(t *testing.T) {
	play(t, 3, func(c *cluster) {
		subject, leader, _ := stage(c)
		before := subject.status()
		proposeInVain(c, subject)
		for range 2 {
			leader.say(raftpb.MsgHeartbeat, &raftgroup.Message{Term: before.Term + 1, Commit: before.Committed + 1})
		}
		c.check(subject.status().Committed == before.Committed, "it committed its own entry on another leader's word")
	})
}

func TestReplacedProposalIsKnownToHaveFailed(t *testing.T) {
	play(t, 3, func(c *cluster) {
		subject, leader, _ := stage(c)
		before := subject.status()
		proposed := proposeInVain(c, subject)
		leader.say(raftpb.MsgApp, &raftgroup.Message{
			Term: before.Term + 1, LogTerm: before.Term, Index: before.Committed, Commit: before.Committed + 1,
			Entries: []*raftgroup.Entry{{Term: before.Term + 1}},
		})
		_, err := proposed.Result()
		c.check(errors.As(err, new(*raftgroup.NotLeaderError)), "the proposal returned %v", err)
	})
}
