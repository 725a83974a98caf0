package raftgroup_test

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/metadata/raftgroup"
)

type startedRead struct {
	ended bool
	err   error
}

// startRead returns once the read has reached its leader.
func (c *cluster) startRead(n *node) *startedRead {
	r := &startedRead{}
	c.director.Go(func() {
		_, r.err = c.read(n)
		r.ended = true
	})
	c.sleep(5 * time.Millisecond)
	return r
}

// overlapTwoRounds leaves the answers to the first on their way. The second leaves with an entry, and no follower hears of it.
func (c *cluster) overlapTwoRounds(leader *node) (first, second *startedRead, answerFirst func()) {
	answerFirst = c.delay(c.without(leader)[0], leader)
	c.cut(leader, c.without(leader)[1])
	first, shared := c.startRead(leader), false
	c.overhear = func(_ string, e *raftgroup.Envelope) bool {
		shared = shared || firstOf(raftpb.MsgHeartbeat, e).GetReads() > 0 && len(firstOf(raftpb.MsgApp, e).GetEntries()) > 0
		return e.From == leader.id
	}
	second = c.startRead(leader)
	c.director.Go(func() { _, _ = c.propose(leader, 0) })
	c.sleep(5 * time.Millisecond)
	c.check(shared, "the second round has not left with the entry")
	return first, second, answerFirst
}

func TestAnAnswerToOneRoundOfReadsDoesNotConfirmTheNext(t *testing.T) {
	play(t, 3, func(c *cluster) {
		first, second, answerFirst := c.overlapTwoRounds(c.settle(c.nodes...))
		answerFirst()
		c.check(first.ended && first.err == nil, "the first read has got %v", first)
		c.check(!second.ended || second.err != nil, "the second read was answered")
	})
}

func TestAllRoundsOfReadsEndWithTheirTerm(t *testing.T) {
	play(t, 3, func(c *cluster) {
		first, second, _ := c.overlapTwoRounds(c.settle(c.nodes...))
		c.until("the reads to end", func() bool { return first.ended && second.ended })
		notLeader := &raftgroup.NotLeaderError{}
		c.check(errors.As(first.err, &notLeader) && errors.As(second.err, &notLeader), "the reads have got %v and %v", first.err, second.err)
	})
}

func TestFarFollowersAreNotTakenForStalledOnes(t *testing.T) {
	play(t, 5, func(c *cluster) {
		const reads = 200
		leader, asked := c.settle(c.nodes...), 0
		c.slowSender, c.slowBy = address(leader.id), 10*time.Millisecond
		c.overhear = func(_ string, e *raftgroup.Envelope) bool {
			if firstOf(raftpb.MsgHeartbeat, e).GetReads() > 0 {
				asked++
			}
			return false
		}
		for i := range 2 * reads {
			if i == reads {
				asked = 0
			}
			_, err := c.read(leader)
			c.must(err)
		}
		c.check(asked < 2*reads+reads/2, "%d reads asked %d followers", reads, asked)
	})
}
