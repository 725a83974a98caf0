package raftgroup_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// Two candidates that have split the vote ask for pre-votes again in the same tick, and grant each other's.
func TestAfterASplitVoteOnlyTheLowerIDCampaignsAgain(t *testing.T) {
	for name, which := range map[string]int{"first rival": 0, "second rival": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(c *cluster) {
				subject, first, second := stage(c)
				rival := []*fakePeer{first, second}[which]
				rival.grant(raftpb.MsgPreVote, raftpb.MsgPreVoteResp)
				split := rival.await(raftpb.MsgVote)
				rival.say(raftpb.MsgVote, &raftgroup.Message{Term: split.Term, LogTerm: split.LogTerm, Index: split.Index})
				rival.heard = nil
				for deadline := c.world.Elapsed() + timeout; rival.latest(raftpb.MsgPreVote) == nil; c.sleep(time.Millisecond) {
					c.check(c.world.Elapsed() < deadline, "it did not try again")
				}
				rival.say(raftpb.MsgPreVote, &raftgroup.Message{Term: split.Term + 1, LogTerm: split.LogTerm, Index: split.Index})
				c.check(!rival.await(raftpb.MsgPreVoteResp).Reject, "it refused its rival")
				rival.grant(raftpb.MsgPreVote, raftpb.MsgPreVoteResp)
				campaigns := rival.latest(raftpb.MsgVote) != nil
				c.check(campaigns == (subject.id < rival.id), "node %d campaigns against node %d: %v", subject.id, rival.id, campaigns)
			})
		})
	}
}
